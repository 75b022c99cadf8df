// Package eventloop shares a browser's one thread between Go and JavaScript. There no message, and no byte from the network,
// arrives until every goroutine waits.
package eventloop
