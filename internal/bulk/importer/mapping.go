package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/unicode/norm"

	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Mapping says how rows become records. An export needs none of it.
type Mapping struct {
	Type         string
	ID           []string // columns; default: a feature's id, or the column "id"
	RegionColumn string
	Region       string // for rows that have none
	PlaceColumn  string
	Latitude     string // with Longitude: columns whose geohash is the place; a feature's geometry serves without them
	Longitude    string
	Geohash      int      // characters; default DefaultGeohash
	Numbers      []string // columns whose text is stored as a JSON number
	Decimal      string   // their decimal mark; without one, a number that depends on it is rejected
	Verbatim     bool     // keep empty cells, spaces around a cell, its line breaks, and the spelling of ids, regions and places
	Encoding     string   // of a file without a byte order mark; default UTF-8
	List         string   // of a JSON file that wraps its rows in an object: the path of their list, or WholeObjects
	OneHeader    bool     // every row below a CSV file's header is data, however much it looks like another
	HeaderLine   int      // if a CSV file's header is on this line, all above it are titles
	Overwrite    bool     // replace records, even where another writer has changed them
	Baseline     bool     // what releases up to 0.3.0 credit to imports is this file's own, and no earlier file will come again
	IDs          string   // IDsUnique or IDsPerRegion; without either, a row whose id is in another region is rejected
	Edited       []string // an export's columns whose changes are a person's, however much they look like a spreadsheet's

	// bind sets these.
	rewritten   map[string]bool   // an export's fields that have changed throughout
	members     map[uint32]string // see membersOf
	key         []string          // the id's columns, be they named or the default
	byFeatureID bool              // the id is the feature's own
	unstamped   bool              // if the file is an export, it is of release 0.3.0 or earlier
	mayUseComma bool              // as the decimal mark
	inexact     [][2]string       // flags, and the columns of another spelling that they were taken for
}

func (m *Mapping) check() error {
	switch {
	case (m.Latitude == "") != (m.Longitude == ""):
		return errors.New("--lat and --lon go together")
	case m.Latitude != "" && m.PlaceColumn != "":
		return errors.New("the place comes from --place-column or from --lat and --lon, not both")
	case m.IDs != "" && m.IDs != IDsUnique && m.IDs != IDsPerRegion:
		return fmt.Errorf("--ids must be %s or %s", IDsUnique, IDsPerRegion)
	case m.Geohash < 0 || m.Geohash > 12:
		return errors.New("--geohash must be 1 to 12")
	case m.Decimal != "" && (m.Decimal != DecimalPoint && m.Decimal != DecimalComma || len(m.Numbers) == 0):
		return fmt.Errorf("--decimal must be %s or %s, and goes with --number", DecimalPoint, DecimalComma)
	}
	return nil
}

func (m *Mapping) idColumns() []string {
	if len(m.ID) == 0 {
		return []string{"id"}
	}
	return m.ID
}

// columns lists the columns that the mapping names.
func (m *Mapping) columns() []string {
	named := slices.Concat(m.ID, []string{m.RegionColumn, m.PlaceColumn, m.Latitude, m.Longitude}, m.Numbers)
	return slices.DeleteFunc(named, func(name string) bool { return name == "" })
}

// missingFrom says which column a CSV header lacks, if any.
func (m *Mapping) missingFrom(header []string) string {
	has := func(name string) bool {
		return slices.ContainsFunc(header, func(column string) bool { return flat.Fold(column) == flat.Fold(name) })
	}
	if isExport(header) {
		return ""
	}
	for _, name := range m.columns() {
		if !has(name) {
			return fmt.Sprintf("there is no column %q", name)
		}
	}
	if len(m.ID) == 0 && !has("id") {
		if !slices.ContainsFunc(flat.Identity, func(name string) bool { return !has(name) }) {
			return "it is an export whose columns' names have been changed: put them back, with their letter case and without spaces"
		}
		return "name the id's column with --id"
	}
	return ""
}

// usageError is a fault of the mapping, which no row could pass.
type usageError struct{ error }

// target is where a row goes.
type target struct {
	region    string
	defaulted bool // the row had no region
	respelt   bool // its names may give way to stored ones that differ only in how accents are encoded

	exported bool
	baseline flat.Baseline // of an exported row that has one, whichever region it goes to
}

// fill makes e the put of a row.
func (m *Mapping) fill(e *pb.Edit, v *values) (to target, err error) {
	e.Import.Reset()
	if v.export {
		to, err = m.fillFromExport(e, v)
	} else {
		to, err = m.fillFromColumns(e, v)
	}
	if err != nil {
		return to, err
	}
	if err := record.CheckName("region", to.region); err != nil {
		return to, err
	}
	slices.SortFunc(v.fields, func(a, b *pb.Field) int { return strings.Compare(a.Name, b.Name) })
	e.Fields = v.fields
	e.Import.Overwrite, e.Import.Exported, e.Import.IdsMayRepeat = m.Overwrite, v.export, m.IDs != IDsUnique
	if to.respelt && !norm.NFC.IsNormalString(e.Id) {
		e.Import.ComposedId = norm.NFC.String(e.Id)
	}
	if rejection := record.Validate(e); rejection != nil {
		return to, errors.New(rejection.Message)
	}
	return to, nil
}

// fillFromExport keeps everything as it was exported. Only the region and the type can be given anew.
func (m *Mapping) fillFromExport(e *pb.Edit, v *values) (to target, err error) {
	if len(m.columns()) > 0 {
		return to, usageError{errors.New("an export names its own ids, regions, places and kinds of value: of the mapping's flags, give only --region and --type")}
	}
	if m.Baseline {
		return to, usageError{errors.New("--baseline is for the file that is imported regularly, and this is an export")}
	}
	identity, stamp, err := v.openExport()
	if err == nil {
		err = m.checkResavedNames(identity, stamp, v)
	}
	if err != nil {
		return to, err
	}
	e.Type, e.Id, e.Place = cmp.Or(m.Type, identity[1]), identity[2], &identity[3]
	to = target{region: cmp.Or(m.Region, identity[0]), exported: true, baseline: stamp.BaselineFor(e.Type, e.Id)}
	if sources := stamp.SourcesOf(*e.Place); len(sources) > 0 {
		*e.Place, e.Import.PlaceFields, err = flat.PlaceAfter(*e.Place, sources, record.MakeBody(v.fields))
		if err != nil {
			return to, err
		}
	}
	if v.columns != nil {
		if err := m.checkIDColumn(to.baseline, e.Id, v); err != nil {
			return to, err
		}
		to.baseline = to.baseline.Within(v.columns)
	} else if to.baseline != nil {
		m.dropPadding(to.baseline, e.Id, v)
		if err := m.checkAdded(to.baseline, v); err != nil {
			return to, err
		}
		to.baseline, err = m.withinMembers(to.baseline, v)
		if err != nil {
			return to, err
		}
	}
	// In another region the id may be another record's.
	if to.baseline.IsOf(to.region) || m.IDs == IDsUnique {
		e.Import.Baseline = to.baseline
	}
	e.Import.Unstamped = m.unstamped && to.region == identity[0] && e.Type == identity[1]
	if v.columns == nil && !v.feature { // JSON Lines are for scripts, whose changes are meant
		return to, nil
	}
	e.Import.MayBeResaved, e.Import.EditedFields = !m.Verbatim, m.Edited
	return to, m.checkResavedFields(v.fields, stamp.BaselineFor(identity[1], e.Id), e.Import.Baseline == nil)
}

// openExport takes the identity and the stamp out of an export's row, and leaves the fields that the other values stand for.
func (v *values) openExport() (identity [4]string, stamp flat.Stamp, err error) {
	for i, name := range flat.Identity {
		identity[i], err = scalar(name, v.take(name))
		if err != nil {
			return identity, stamp, err
		}
	}
	cell, _ := scalar(flat.Exported, v.take(flat.Exported)) // one that is damaged counts as none
	v.take(flat.Derived)                                    // a table that was made of a GeoJSON export still has it
	for _, f := range v.fields {
		if err := flat.Restore(f); err != nil {
			return identity, stamp, err
		}
	}
	return identity, flat.ParseStamp(cell), nil
}

func (m *Mapping) fillFromColumns(e *pb.Edit, v *values) (to target, err error) {
	e.Type = m.Type
	if m.Type == "" {
		return to, usageError{errors.New("name the records' type with --type")}
	}
	if m.Region == "" && m.RegionColumn == "" {
		return to, usageError{errors.New("name the region with --region, or its column with --region-column")}
	}
	for _, names := range m.inexact {
		if v.get(names[0]) != nil {
			return to, usageError{fmt.Errorf("the file has both %q and %q, and its first rows only the second: move a row with %[1]q to the top", names[0], names[1])}
		}
	}
	e.Id, err = m.id(v)
	if err != nil {
		return to, err
	}
	to.region, err = v.label(m.RegionColumn)
	if err != nil {
		return to, err
	}
	if to.region == "" {
		if m.Region == "" {
			return to, fmt.Errorf("%q is empty: give such rows a region with --region", m.RegionColumn)
		}
		to.region, to.defaulted = m.Region, m.RegionColumn != ""
	}
	to.respelt, e.Import.Vouched = !m.Verbatim, m.Baseline
	if m.IDs == "" {
		e.Import.RegionField = m.RegionColumn
	}
	if v.featureID != nil && !m.byFeatureID {
		v.addFeatureMember("id", v.featureID)
	}
	e.Place, e.Import.PlaceFields, err = m.place(v)
	if err != nil {
		return to, err
	}
	return to, m.storeNumbers(v)
}

var idEscaper = strings.NewReplacer(`\`, `\\`, ":", `\:`)

// id joins the id's columns with colons, escaped so that different columns never give the same id.
func (m *Mapping) id(v *values) (string, error) {
	if m.byFeatureID {
		if v.featureID == nil {
			return "", errors.New("it has no id, as other features have; to take ids from a property, name it with --id")
		}
		return v.labelOf("id", v.featureID)
	}
	columns := m.key
	id, empty := "", true
	for i, column := range columns {
		part, err := v.label(column)
		if err != nil {
			return "", err
		}
		empty = empty && part == ""
		if len(columns) > 1 {
			part = idEscaper.Replace(part)
		}
		if i > 0 {
			id += ":"
		}
		id += part
	}
	if empty {
		return "", fmt.Errorf("it has no id in %q (see --id)%s", strings.Join(columns, ","), listAdvice(v.object))
	}
	return id, nil
}

// label returns a column's value as an id, region or place. It is empty if the row has none.
func (v *values) label(column string) (string, error) {
	if column != "" {
		if i := v.index(column); i >= 0 {
			return v.labelOf(column, v.fields[i].Value)
		}
	}
	return "", nil
}

// labelOf undoes what tools do to a column of whole numbers: 11.0 is 11.
func (v *values) labelOf(column string, value []byte) (string, error) {
	text, err := scalar(column, value)
	if v.verbatim {
		return text, err
	}
	text = strings.TrimSpace(text)
	if err := checkFormatted(column, text); err != nil {
		return "", err
	}
	if at := strings.IndexAny(text, ".,"); at > 0 {
		digits, zeros := strings.TrimPrefix(text[:at], "-"), text[at+1:]
		// Three zeros may be thousands.
		if zeros != "" && zeros != "000" && strings.Trim(zeros, "0") == "" && strings.Trim(digits, "0123456789") == "" {
			text = text[:at]
		}
	}
	return text, err
}

// scalar returns the text of a JSON string, number or boolean.
func scalar(column string, value []byte) (string, error) {
	switch {
	case isNull(value):
		return "", nil
	case value[0] == '{' || value[0] == '[':
		return "", fmt.Errorf("%q holds a list or an object, where text or a number is needed", column)
	case value[0] != '"':
		return string(value), nil
	}
	var scratch [64]byte
	text, err := jsontext.AppendUnquote(scratch[:0], value)
	return string(text), err
}
