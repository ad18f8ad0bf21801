/** COPY FROM STDIN, and COPY TO STDOUT with its output formats. */
package dev.skipline.broker.copy;
