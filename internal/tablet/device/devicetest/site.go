// Package devicetest gives the tests of the tablet library a real cluster, an office that writes to it, and bad links.
package devicetest

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// Site is a cluster whose groups change only when the test says so.
type Site struct {
	*localcluster.Cluster
	Ctx    context.Context // ends well before the test binary would time out
	t      testing.TB
	office *sender.Sender
}

// NewSite starts a cluster of this many nodes.
func NewSite(t testing.TB, nodes int) *Site {
	t.Helper()
	return SiteOf(t, localcluster.ForTest(t, localcluster.Options{Nodes: nodes, Shards: 2}))
}

// SiteOf wraps a running cluster.
func SiteOf(t testing.TB, cluster *localcluster.Cluster) *Site {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	s := &Site{Cluster: cluster, Ctx: ctx, t: t}
	config := s.Config("office")
	s.office = sender.New(ctx, sender.Options{Options: exchange.Options{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token}})
	t.Cleanup(func() { _ = s.office.Close() }) // Write has reported any failure
	_, err := regroup.Client{Admin: s.Admin()}.SetPolicy(ctx, regroup.PolicyChange{Frozen: new(true)})
	Must(t, err)
	return s
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Token returns a token for these scopes, or for everything.
func (s *Site) Token(name string, scopes ...string) string {
	if len(scopes) == 0 {
		scopes = []string{auth.Everything}
	}
	token, err := s.IssueToken(auth.Claims{Device: name, Read: scopes, Write: scopes})
	Must(s.t, err)
	return token
}

// Config is that of a device with every right.
func (s *Site) Config(name string) device.Config {
	return device.Config{Addresses: s.Addrs(), TLS: s.TLS(), Token: exchange.FixedToken(s.Token(name))}
}

// Write saves one upload from the office.
func (s *Site) Write(region string, edits ...*pb.Edit) *pb.Receipt {
	s.t.Helper()
	receipt, err := s.TryWrite(region, edits...)
	Must(s.t, err)
	return receipt
}

// TryWrite is Write for a goroutine other than the test's.
func (s *Site) TryWrite(region string, edits ...*pb.Edit) (*pb.Receipt, error) {
	return s.office.Do(region, edits)
}

// Trim drops every log.
func (s *Site) Trim() {
	s.t.Helper()
	Must(s.t, s.Admin().Call(s.Ctx, http.MethodPost, "/admin/v1/trim", map[string]time.Time{"before": time.Now().Add(time.Second)}, nil))
}

// Split cuts the group that holds a place, and reports whether there was anything to cut.
func (s *Site) Split(table record.Table, place string) bool {
	s.t.Helper()
	return s.regroup(regroup.Client.Split, table, place)
}

// Merge joins the group that holds a place to a neighbour, and reports whether it had one.
func (s *Site) Merge(table record.Table, place string) bool {
	s.t.Helper()
	return s.regroup(regroup.Client.Merge, table, place)
}

func (s *Site) regroup(do func(regroup.Client, context.Context, regroup.Order) (regroup.Outcome, error), table record.Table, place string) bool {
	s.t.Helper()
	order := regroup.Order{Target: regroup.Target{Region: table.Region, Type: table.Type, Place: place}, Request: rand.Text()}
	_, err := do(regroup.Client{Admin: s.Admin()}, s.Ctx, order)
	if !admin.Refused(err) {
		Must(s.t, err)
	}
	return err == nil
}

// Edit builds an edit from pairs of a field's name and its JSON. An empty place keeps the record's.
func Edit(op pb.Edit_Op, typ, id, place string, pairs ...string) *pb.Edit {
	e := &pb.Edit{Op: op, Type: typ, Id: id}
	if place != "" {
		e.Place = &place
	}
	for i := 0; i < len(pairs); i += 2 {
		e.Fields = append(e.Fields, &pb.Field{Name: pairs[i], Value: []byte(pairs[i+1])})
	}
	return e
}

// Noise builds a put of this many bytes that do not compress.
func Noise(typ, id, place string, size int) *pb.Edit {
	e, value := Edit(pb.Edit_PUT, typ, id, place), make([]byte, size)
	_, _ = rand.Read(value) // documented never to fail
	e.Fields = []*pb.Field{{Name: "noise", Value: value, Kind: pb.Field_BYTES}}
	return e
}

// Eventually waits until done reports true.
func (s *Site) Eventually(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// BackUp takes a backup, and returns the function that starts a one-node cluster from it.
// Tablets that are named have their earlier edits sent for review there.
func (s *Site) BackUp(reviewed ...string) (restore func() *Site) {
	s.t.Helper()
	authority, err := pki.LoadAuthority(filepath.Dir(s.CAPath()))
	Must(s.t, err)
	saved, err := backup.Take(s.Ctx, s.Admin(), filepath.Join(s.t.TempDir(), "backup"), backup.Options{Authority: authority})
	Must(s.t, err)
	return func() *Site {
		s.t.Helper()
		next := SiteOf(s.t, localcluster.ForTest(s.t, localcluster.Options{Nodes: 1, Backup: saved, HoldTablets: reviewed != nil}))
		if reviewed != nil {
			Must(s.t, next.Admin().Call(s.Ctx, http.MethodPost, "/admin/v1/tablets/review", reviewed, nil))
			Must(s.t, next.Admin().Call(s.Ctx, http.MethodPost, "/admin/v1/tablets/release", struct{}{}, nil))
		}
		return next
	}
}

// Dial reaches the site's first node, whatever nodes a tablet has learned elsewhere.
func (s *Site) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", s.Addrs()[0])
}

// Office returns the answer of the office's JSON interface to a GET.
func (s *Site) Office(path string) string {
	s.t.Helper()
	text, err := s.TryOffice(http.MethodGet, path)
	Must(s.t, err)
	return text
}

// TryOffice is Office for a request with any method, which may be refused.
func (s *Site) TryOffice(method, path string) (string, error) {
	config := s.Config("office")
	nodes := exchange.New(exchange.Options{Addresses: config.Addresses, TLS: config.TLS, Token: config.Token})
	defer nodes.Close()
	body, err := nodes.Do(s.Ctx, exchange.Request{Method: method, Path: path})
	if err != nil {
		return "", err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	return string(text), err
}
