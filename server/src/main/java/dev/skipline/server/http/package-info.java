/** The HTTP port: queries, the console, health and metrics. */
package dev.skipline.server.http;
