package record

import "github.com/grouplog/grouplog/proto/pb"

// fieldFinder is Body.Get for one name after another. While they come in order, it passes over the body only once.
type fieldFinder struct {
	body, rest Body
	last       string
	restarts   int
	wanted     []*pb.Field      // all that will be asked for
	found      map[string]Field // of those, once they have proved to be many and in no order
}

func (b Body) finder(wanted []*pb.Field) fieldFinder {
	return fieldFinder{body: b, rest: b, wanted: wanted}
}

func (f *fieldFinder) get(name string) Field {
	const mostRestarts = 16
	if name < f.last {
		f.rest, f.restarts = f.body, f.restarts+1
	}
	if f.restarts > mostRestarts {
		return f.findAll()[name]
	}
	before, after := f.rest.around([]byte(name))
	f.rest, f.last = f.rest[len(before):], name
	return f.rest[:len(f.rest)-len(after)].Get(name)
}

func (f *fieldFinder) findAll() map[string]Field {
	if f.found != nil {
		return f.found
	}
	f.found = make(map[string]Field, len(f.wanted))
	for _, field := range f.wanted {
		f.found[field.Name] = NoField
	}
	for field := range f.body.Fields() {
		if _, ok := f.found[string(field.Name)]; ok {
			f.found[string(field.Name)] = field
		}
	}
	return f.found
}
