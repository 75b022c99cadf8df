package importer

import (
	"fmt"
	"io"

	"github.com/grouplog/grouplog/proto/pb"
)

// Rows reads a file as an import would, but needs no id or region, and keeps empty cells. It passes each row's fields to
// visit, which must copy what it keeps. The first bad row is an error.
func Rows(file io.Reader, name string, visit func(fields []*pb.Field)) error {
	s, err := openInput(file, name, &Mapping{ID: []string{""}, Verbatim: true}) // an id without a name fits any header
	defer s.close()
	if err != nil {
		return err
	}
	v := &values{verbatim: true}
	for last := 0; ; {
		r, err := s.next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return unreadableAfter(s, last, err)
		}
		v.reset()
		if r.err == nil {
			r.err = s.parse(&r, v)
		}
		last = r.number
		if r.err != nil {
			return fmt.Errorf("%s %d: %w", s.unit(), r.number, r.err)
		}
		visit(v.fields)
	}
}
