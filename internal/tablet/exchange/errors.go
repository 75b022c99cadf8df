package exchange

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

// LinkError is a failure to reach a node or to hear it out. The request may have taken effect.
type LinkError struct {
	Address  string
	Err      error
	AllNodes bool          // no node could be reached
	Offline  bool          // nothing answered at all, not even with a refusal to connect
	Replaced bool          // a new connection is ready, so the next attempt need not wait
	Waited   time.Duration // in silence, before the attempt was given up
}

func (e *LinkError) Error() string { return e.Address + ": " + e.Err.Error() }

func (e *LinkError) Unwrap() error { return e.Err }

// Cut reports whether a request was under way when the link failed.
func Cut(err error) bool {
	link, broke := errors.AsType[*LinkError](err)
	return broke && !link.AllNodes
}

// ClockError is a certificate that is not valid at this device's time.
type ClockError struct {
	Now, NotBefore, NotAfter time.Time
	err                      error
}

func (e *ClockError) Error() string {
	const layout = "2006-01-02 15:04 MST"
	return fmt.Sprintf("this device's clock says %s, and the server's certificate is valid from %s to %s: set the clock, or if it is right, renew the certificate",
		e.Now.UTC().Format(layout), e.NotBefore.UTC().Format(layout), e.NotAfter.UTC().Format(layout))
}

func (e *ClockError) Unwrap() error { return e.err }

// nameClock turns a handshake's error into a ClockError, if it is one.
func nameClock(err error, config *tls.Config) error {
	invalid, ok := errors.AsType[x509.CertificateInvalidError](err)
	if !ok || invalid.Reason != x509.Expired {
		return err
	}
	now := time.Now
	if config.Time != nil {
		now = config.Time
	}
	return &ClockError{now(), invalid.Cert.NotBefore, invalid.Cert.NotAfter, err}
}

// Distrusted reports whether err comes from a certificate that could not be verified.
func Distrusted(err error) bool {
	_, is := errors.AsType[*tls.CertificateVerificationError](err)
	return is
}
