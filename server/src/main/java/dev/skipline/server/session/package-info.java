/** Logins and metrics that both client protocols share. */
package dev.skipline.server.session;
