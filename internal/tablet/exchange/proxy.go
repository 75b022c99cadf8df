package exchange

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
)

// quietDialer turns off TCP's keep-alive, which would wake the radio every 15 s. Every wait for a node has a time limit of its own.
var quietDialer = &net.Dialer{KeepAlive: -1}

// dialThrough returns a dialer that tunnels through the HTTP proxy that proxyFor names, if it names one.
func dialThrough(proxyFor func(*http.Request) (*url.URL, error)) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		proxy, err := proxyFor(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
		if err != nil {
			return nil, err
		}
		if proxy == nil {
			return quietDialer.DialContext(ctx, network, address)
		}
		socket, err := dialProxy(ctx, network, proxy)
		if err == nil {
			err = tunnel(ctx, socket, proxy.User, address)
		}
		if err != nil {
			return nil, fmt.Errorf("proxy %s: %w", proxy.Host, err)
		}
		return socket, nil
	}
}

func dialProxy(ctx context.Context, network string, proxy *url.URL) (net.Conn, error) {
	switch proxy.Scheme {
	case "http":
		return quietDialer.DialContext(ctx, network, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80")))
	case "https":
		return (&tls.Dialer{NetDialer: quietDialer}).DialContext(ctx, network, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "443")))
	}
	return nil, fmt.Errorf("HTTPS_PROXY must start with http:// or https://, not %s://", proxy.Scheme)
}

// proxyRefusal is a proxy's answer in place of a tunnel. It shows that there is a link.
type proxyRefusal struct {
	code   int
	status string
}

func (e *proxyRefusal) Error() string { return "it answered " + e.status }

// tunnel asks a proxy to connect the socket to address. It closes the socket if that fails.
func tunnel(ctx context.Context, socket net.Conn, user *url.Userinfo, address string) (err error) {
	unwatch := context.AfterFunc(ctx, func() { _ = socket.Close() })
	defer func() {
		if !unwatch() {
			err = context.Cause(ctx)
		} else if err != nil {
			_ = socket.Close()
		}
	}()
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(socket); err != nil {
		return err
	}
	// The buffer can hold nothing of the node's, which speaks only after the client has.
	response, err := http.ReadResponse(bufio.NewReader(socket), request) //nolint:bodyclose // its body is the tunnel
	if err == nil && response.StatusCode/100 != 2 {
		err = &proxyRefusal{response.StatusCode, response.Status}
	}
	return err
}
