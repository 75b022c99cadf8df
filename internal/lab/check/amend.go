package check

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net/http"

	"google.golang.org/protobuf/proto"
)

const amendHeader = "Grouplog-Amend"

// LiveUploads counts the uploads that went over a live reply's connection, and were acknowledged there.
const LiveUploads = "uploads acknowledged on a live connection"

// relayBothWays passes on a live reply that takes amendments, until the link's budget is spent.
func (t *tap) relayBothWays(ctx context.Context, cancel func(), w http.ResponseWriter, c *call, seen *tapped, budget int) {
	conn, in, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	amendments := make(chan frame, 1)
	t.running.Go(func() {
		defer cancel()
		c.readAmendments(in.Reader, amendments)
	})
	_, err = io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n"+amendHeader+": 1\r\n\r\n")
	for err == nil && budget >= 0 {
		var f frame
		f, err = c.next()
		if err != nil {
			return
		}
		t.note(seen, c, f)
		_, err = conn.Write(f.raw[:min(budget, len(f.raw))])
		budget -= len(f.raw)
		if err == nil && budget >= 0 && f.kind == kindAmend {
			select {
			case f = <-amendments:
				err = c.amend(f)
			case <-ctx.Done():
			}
		}
	}
}

// readAmendments passes on a tablet's requests for the turn, and hands over what it sends when it has that.
func (c *call) readAmendments(in *bufio.Reader, amendments chan<- frame) {
	for f, err := readFrame(in); err == nil; f, err = readFrame(in) {
		if len(f.raw) > 2 {
			amendments <- f
		} else if _, err := c.upstream.Write(f.raw); err != nil {
			return
		}
	}
}

// amend records an amendment and sends it.
func (c *call) amend(f frame) error {
	_, sizeBytes := binary.Uvarint(f.raw[1:])
	before := c.request
	c.earlier = append(c.earlier, make([]map[string]uint64, len(before.Tables)-len(c.earlier))...)
	for i, positions := range c.earlier {
		if positions == nil {
			c.earlier[i] = c.minPositions
		}
	}
	c.uploads, c.minPositions = nil, map[string]uint64{}
	if err := c.note(f.raw[1+sizeBytes:]); err != nil {
		return err
	}
	changed := c.request.Tables
	c.request = proto.CloneOf(before)
	for _, t := range changed {
		if int(t.Number) == len(c.request.Tables) {
			c.request.Tables, c.earlier = append(c.request.Tables, nil), append(c.earlier, nil)
		}
		c.request.Tables[t.Number], c.earlier[t.Number] = t, nil
	}
	c.history.count("amendments", 1)
	_, err := c.upstream.Write(f.raw)
	return err
}

// minPosition is what a table must hold: all that was acknowledged before it was last asked for, and the uploads that went with that.
func (c *call) minPosition(number uint32) uint64 {
	positions := c.minPositions
	if int(number) < len(c.earlier) && c.earlier[number] != nil {
		positions = c.earlier[number]
	}
	return positions[c.table(number).region]
}
