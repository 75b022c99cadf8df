package cluster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func set(id, base uint64, key string, value []byte) change {
	return change{ID: id, Base: base, Writes: map[string][]byte{key: value}}
}

func TestALateOrRepeatedChangeUndoesNothing(t *testing.T) {
	var table table
	for i, step := range []struct {
		why      string
		change   change
		accepted bool
		value    string
	}{
		{"first write", set(1, 0, "k", []byte("a")), true, "a"},
		{"a rival that saw no key", set(2, 0, "k", []byte("b")), false, "a"},
		{"a later write", set(3, 1, "k", []byte("c")), true, "c"},
		{"the first again learns that it won", set(1, 0, "k", []byte("a")), true, "c"},
		{"another key is no conflict", set(4, 0, "other", []byte{}), true, "c"},
		{"delete", set(5, 3, "k", nil), true, ""},
		{"the rival again, now that the key is gone", set(2, 0, "k", []byte("b")), false, ""},
	} {
		if got := table.apply(uint64(i+1), step.change); got != step.accepted || string(table.Rows["k"].Value) != step.value {
			t.Errorf("%s: accepted %v, value %q", step.why, got, table.Rows["k"].Value)
		}
	}
}

func TestAMirrorCatchesUpFromAnyIndex(t *testing.T) {
	source := new(table)
	var past []*table
	for index := uint64(1); index < 2*keptChanges; index++ {
		past = append(past, source.clone())
		value := [][]byte{nil, {}, fmt.Append(nil, index)}[index%3]
		source.apply(index, set(index, index-1, fmt.Sprint(index%20), value))
	}
	for _, mirror := range past {
		var u update
		if err := decode(encode(source.since(mirror.Index)), &u); err != nil {
			t.Fatal(err)
		}
		if recent := source.Index-mirror.Index <= keptChanges; recent != (u.Whole == nil) {
			t.Fatalf("from %d: whole is %v", mirror.Index, u.Whole != nil)
		}
		if u.Whole != nil {
			mirror = u.Whole
		}
		for _, c := range u.Changes {
			mirror.write(c)
		}
		if !reflect.DeepEqual(mirror.Rows, source.Rows) {
			t.Fatalf("from %d: got %v, want %v", mirror.Index, mirror.Rows, source.Rows)
		}
	}
}

func TestTheMachineSurvivesRestartAndRefusesDamage(t *testing.T) {
	open := func() *machine {
		return &machine{path: filepath.Join(t.TempDir(), "meta"), table: new(table), applied: func() {}}
	}
	source, restored := open(), open()
	if _, err := source.Apply(7, encode(set(1, 0, "k", []byte("v")))); err != nil {
		t.Fatal(err)
	}
	var stream bytes.Buffer
	view, _ := source.RaftSnapshot()
	if _, err := view.WriteTo(&stream); err != nil {
		t.Fatal(err)
	}
	if restored.Restore(7, bytes.NewReader(stream.Bytes()[:stream.Len()-1])) == nil || restored.Applied() != 0 {
		t.Error("a cut snapshot was restored")
	}
	if err := restored.Restore(7, &stream); err != nil {
		t.Fatal(err)
	}
	if err := source.Flush(); err != nil {
		t.Fatal(err)
	}
	for _, m := range []*machine{source, restored} {
		if got, err := readTable(m.path); err != nil || !reflect.DeepEqual(got, source.copy()) {
			t.Errorf("read back %+v, %v", got, err)
		}
	}
	data, _ := os.ReadFile(source.path)
	data[len(data)/2] ^= 1
	if err := os.WriteFile(source.path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readTable(source.path); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("a flipped bit gave %v", err)
	}
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	later := []byte{tableFormat + 1, '{', '}'}
	err := decode(binary.BigEndian.AppendUint32(later, crc32.ChecksumIEEE(later)), new(table))
	if err == nil || !strings.Contains(err.Error(), "has format 2, and this release reads format 1") {
		t.Error(err)
	}
}
