package connector

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/codec"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// fetched is all that a token can get from the cluster, by where it came from. What is compressed or coded is there decoded too.
type fetched struct{ json, models, parts bytes.Buffer }

func (s *site) fetchAll(claims auth.Claims) *fetched {
	s.t.Helper()
	tables, err := s.office().Tables(s.t.Context(), office.Filter{})
	must(s.t, err)
	nodes := exchange.New(s.accessWith(claims))
	defer nodes.Close()
	all := new(fetched)
	paths := []string{"tables", "feed?limit=10000", "conflicts", "refused"}
	for _, t := range tables {
		table := "tables/" + url.PathEscape(t.Region) + "/" + url.PathEscape(t.Type)
		paths = append(paths, table+"/records?limit=10000", table+"/records/1", table+"/groups", table+"/groups/1?from=0", "feed?limit=10000&region="+t.Region+"&type="+t.Type)
		s.syncTable(nodes, t, all, pb.Codec_MODEL)
		s.syncTable(nodes, t, all)
	}
	for _, path := range paths {
		body, err := nodes.Do(s.t.Context(), exchange.Request{Method: http.MethodGet, Path: "/v1/" + path})
		if err != nil && !exchange.Retryable(err) {
			all.json.WriteString(err.Error())
			continue
		}
		must(s.t, err)
		_, err = io.Copy(&all.json, body)
		body.Close()
		must(s.t, err)
	}
	return all
}

func (s *site) syncTable(nodes *exchange.Client, t record.Table, all *fetched, codecs ...pb.Codec) {
	s.t.Helper()
	frames, err := wire.AppendFrame(nil, wire.SyncRequest, &pb.SyncRequest{Tables: []*pb.TableRequest{{Region: t.Region, Type: t.Type}}, Codecs: codecs})
	must(s.t, err)
	reply, err := nodes.Sync(s.t.Context(), frames)
	must(s.t, err)
	defer reply.Close()
	contents := map[uint32][]byte{}
	models := func(id uint32) (*codec.Model, error) { return codec.Open(contents[id]) }
	for {
		kind, payload, err := reply.Next()
		must(s.t, err)
		all.parts.Write(payload)
		switch kind {
		case wire.End:
			return
		case wire.TableStart:
			start := new(pb.TableStart)
			must(s.t, proto.Unmarshal(payload, start))
			for _, m := range start.Models {
				contents[m.Id] = m.Content
				all.models.Write(textOfModel(s.t, m.Content))
			}
		case wire.Part:
			part := new(pb.Part)
			must(s.t, proto.Unmarshal(payload, part))
			data := make([]byte, part.Snapshot.GetSize()+part.LogSize)
			_, err := io.ReadFull(reply, data)
			must(s.t, err)
			all.parts.Write(data)
			must(s.t, wire.ReadChunks(data[:part.Snapshot.GetSize()], models, func(records []record.Record) error {
				for _, r := range records {
					fmt.Fprintf(&all.parts, "%s%s", r.Key, r.Body)
				}
				return nil
			}))
			must(s.t, wire.ReadBlocks(data[part.Snapshot.GetSize():], models, func(updates []record.Update) error {
				for _, u := range updates {
					all.parts.Write(u.Append(nil))
				}
				return nil
			}))
		}
	}
}

// textOfModel undoes the compression of a model, which docs/codec.md describes.
func textOfModel(t testing.TB, content []byte) []byte {
	const compressed = 3
	if len(content) < 2 || content[1] != compressed {
		return content
	}
	text, err := zstd.DecodeTo(nil, content[2:])
	must(t, err)
	return text
}

func TestAPlantedPhoneNumberIsInNoByteThatAContractorCanFetch(t *testing.T) {
	const phone = "555-867-5309"
	s := newSite(t, utilitySchema+applyFunction+`
INSERT INTO work_order (id, district, crew, contractor, hours, phone) SELECT n, 'north', 'x', n % 2 = 0, n, '`+phone+`' FROM generate_series(1, 3000) n;
INSERT INTO step SELECT n, n, 'dig' FROM generate_series(1, 100) n`, utilityMapping)
	s.withRequests().init().run()
	s.sql("UPDATE work_order SET contractor = NOT contractor WHERE id <= 500")
	ana := s.technician("ana", nil)
	ana.ask(1, `{"status":"lost"}`) // PostgreSQL's error has the whole row in its detail
	ana.wantCodes("23514")
	if message := ana.verdicts()[0].Message; bytes.Contains([]byte(message), []byte(phone)) {
		t.Error(message)
	}
	s.caughtUp()

	contractor := s.fetchAll(auth.Claims{Device: "contractor", Read: []string{"crew-x/*", home + "/" + request.VerdictType}, Write: []string{"crew-x/*", home + "/" + request.Type}})
	employee := s.fetchAll(auth.Claims{Device: "employee", Read: []string{"north/*"}})
	for name, of := range map[string]func(*fetched) []byte{
		"JSON":   func(f *fetched) []byte { return f.json.Bytes() },
		"models": func(f *fetched) []byte { return f.models.Bytes() },
		"parts":  func(f *fetched) []byte { return f.parts.Bytes() },
	} {
		if bytes.Contains(of(contractor), []byte(phone)) {
			t.Errorf("the number is in a contractor's %s", name)
		}
		if !bytes.Contains(of(employee), []byte(phone)) || !bytes.Contains(of(contractor), []byte("open")) {
			t.Errorf("the search sees nothing in %s", name)
		}
	}
}
