package client

import (
	"cmp"
	"errors"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// Need is some of the records of one region and type: all of them, unless it names places.
type Need struct {
	Region string `json:"region"`
	Type   string `json:"type"`
	Under  string `json:"under,omitempty"` // only the places that start with this
	From   string `json:"from,omitempty"`  // or only the places from this one
	To     string `json:"to,omitempty"`    // to this one, both included; empty: to the last
}

func (n Need) encode() (device.Need, error) {
	need := device.Need{Table: record.Table{Region: n.Region, Type: n.Type}}
	for _, place := range []string{n.Under, n.From, n.To} {
		if err := record.CheckName("place", cmp.Or(place, "any")); err != nil {
			return need, err
		}
	}
	switch {
	case n.Under != "" && n.From+n.To != "":
		return need, errors.New("a need has either Under, or From and To")
	case n.Under != "":
		need.Ranges = []record.Range{record.PlacesUnder(n.Under)}
	case n.To != "":
		need.Ranges = []record.Range{record.Places(n.From, n.To)}
	case n.From != "":
		need.Ranges = []record.Range{{Low: record.Key(n.From)}}
	}
	return need, nil
}

// SetNeeds replaces what the device wants, most wanted first: that is the order of download. The store remembers them.
// Reads follow at once. The next sync uploads all queued edits, and then purges what is no longer needed.
// The office can add to them: see NeedType.
func (c *Client) SetNeeds(needs ...Need) error {
	return c.use(func(o *opening) error { return o.setNeeds(needs) })
}

// encodeNeeds checks them, and joins those of each table.
func encodeNeeds(needs []Need) ([]device.Need, error) {
	encoded, err := encodeEach(needs)
	if err != nil {
		return nil, err
	}
	return device.JoinNeeds(encoded)
}

func encodeEach(needs []Need) ([]device.Need, error) {
	encoded := make([]device.Need, len(needs))
	for i, n := range needs {
		var err error
		encoded[i], err = n.encode()
		if err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

// Needs returns those that the app has set, with the needs of each region and type together. Status lists the office's too.
func (c *Client) Needs() []Need {
	o := c.current.Load()
	o.needs.mu.Lock()
	defer o.needs.mu.Unlock()
	if o.needs.App == nil {
		return decodeNeeds(o.device.Needs())
	}
	own, _ := encodeNeeds(o.needs.App) // they were accepted
	return decodeNeeds(own)
}

func decodeNeeds(encoded []device.Need) (needs []Need) {
	for _, n := range encoded {
		whole := Need{Region: n.Table.Region, Type: n.Table.Type}
		if len(n.Ranges) == 0 {
			needs = append(needs, whole)
		}
		for _, keys := range n.Ranges {
			need := whole
			if keys == record.PlacesUnder(string(keys.Low)) {
				need.Under = string(keys.Low)
			} else {
				need.From, need.To = string(keys.Low), strings.TrimSuffix(string(keys.High), "\x01")
			}
			needs = append(needs, need)
		}
	}
	return needs
}

// Ready reports whether the device holds all of a need, as of some sync. Until then, reads show only part of it.
func (c *Client) Ready(need Need) (ready bool) {
	err := c.read(func(o *opening) error {
		ready = o.ready(need) && o.store.Sight().Covers(record.Table{Region: need.Region, Type: need.Type})
		return nil
	})
	return ready && err == nil
}

func (o *opening) ready(need Need) bool {
	asked, err := need.encode()
	if err != nil {
		return false
	}
	// Held groups may reach past the needs, but reads do not.
	return o.device.Wants(asked) && o.device.Ready(asked)
}
