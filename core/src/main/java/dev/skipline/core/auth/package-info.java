/** SCRAM credentials. */
package dev.skipline.core.auth;
