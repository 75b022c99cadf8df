package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/grouplog/grouplog/proto/pb"
)

// Limits on one record.
const (
	MaxSize     = 4 << 20 // key and encoded fields
	MaxFields   = 4096    // in one edit
	MaxDepth    = 1000    // of lists and objects in a written value, so that JSON replies can wrap it
	MaxNameSize = 512     // of a region, type, id, place or field name
)

// Codes of rejected edits.
const (
	CodeInvalid      = "invalid_edit"
	CodeTooLarge     = "too_large"
	CodeForbidden    = "forbidden"
	CodePrecondition = "precondition_failed"
	CodeWrongKind    = "wrong_kind"
	CodeAborted      = "aborted"       // another edit of its call failed, or one that it depends on
	CodeRule         = "rule"          // a rule of the operator's refused it
	CodeErased       = "device_erased" // its device was ordered to erase its copy, and has handed it in for review
	CodeOutOfTurn    = "out_of_turn"   // its writer has an earlier call that may be to the same record, and is to send this one again afterwards
	CodeGivenUp      = "given_up"      // it stands for an edit that has failed before a restore, and that its writer will not send again
	CodeRepeated     = "repeated"      // it makes a failed edit again, which has been done already

	CodeOutcomeUnknown = "outcome_unknown" // a restored cluster may hold it, and no receipt is left to tell
	CodeDamaged        = "store_damaged"   // damage to its tablet's store has taken a part of it, or its answer
	CodeLeftOut        = "left_out"        // the reason of an item that counts the calls for which the office's list had no room
	CodeIDTaken        = "id_taken"        // a move's target has another record with this id
)

// CodeLostByRestore stands for saved edits that a restored cluster lacks, and that their device cannot offer again.
const CodeLostByRestore = "lost_by_restore"

// CheckName says why name cannot be a region, type or id. what names it in the message.
func CheckName(what, name string) error {
	if name == "" {
		return fmt.Errorf("the %s is empty", what)
	}
	return checkText(what, name)
}

func checkText(what, text string) error {
	switch {
	case len(text) > MaxNameSize:
		return fmt.Errorf("the %s is %d bytes long; the limit is %d", what, len(text), MaxNameSize)
	case strings.IndexByte(text, 0) >= 0 || !utf8.ValidString(text):
		return fmt.Errorf("the %s %q is not UTF-8 text without zero bytes", what, text)
	}
	return nil
}

// Validate returns the rejection of an edit that could not apply to any record, or nil.
func Validate(e *pb.Edit) *pb.Error {
	size := 0
	for _, f := range e.Fields {
		size += len(f.Name) + len(f.Value)
	}
	if size > MaxSize {
		return tooLarge(size)
	}
	if len(e.Fields) > MaxFields || len(e.Require) > MaxFields {
		return &pb.Error{Code: CodeTooLarge, Message: fmt.Sprintf("an edit may name at most %d fields", MaxFields)}
	}
	if err := checkEdit(e); err != nil {
		return &pb.Error{Code: CodeInvalid, Message: err.Error()}
	}
	return nil
}

func tooLarge(size int) *pb.Error {
	return &pb.Error{Code: CodeTooLarge, Message: fmt.Sprintf("the record would be %d bytes; the limit is %d", size, MaxSize)}
}

func checkEdit(e *pb.Edit) error {
	for _, err := range [...]error{
		CheckName("type", e.Type), CheckName("id", e.Id), checkText("place", e.GetPlace()), checkText("region moved to", e.MovedTo),
	} {
		if err != nil {
			return err
		}
	}
	if e.Op < pb.Edit_PUT || e.Op > pb.Edit_MOVE {
		return fmt.Errorf("unknown operation %d", e.Op)
	}
	if e.Op == pb.Edit_MOVE && (e.MovedTo == "" || len(e.Fields) > 0) {
		return errors.New("a move names the region to move to, and no fields")
	}
	names := make([]string, 0, 32)
	for _, f := range e.Fields {
		if err := checkField(e.Op, f, maxDepthOf(e)); err != nil {
			return err
		}
		names = append(names, f.Name)
	}
	slices.Sort(names)
	for i := 1; i < len(names); i++ {
		if names[i] == names[i-1] {
			return fmt.Errorf("field %q is given twice", names[i])
		}
	}
	return nil
}

// maxDepthOf allows for the list around an appended item. Releases up to 0.3.0 did not, and exports give back what they have stored.
func maxDepthOf(e *pb.Edit) int {
	switch {
	case e.Op == pb.Edit_APPEND:
		return MaxDepth - 1
	case e.Import.GetExported():
		return MaxDepth + 1
	}
	return MaxDepth
}

func checkField(op pb.Edit_Op, f *pb.Field, maxDepth int) error {
	if err := checkText("field name", f.Name); err != nil {
		return err
	}
	switch {
	case f.Kind == pb.Field_JSON && IsPlainString(f.Value):
	case f.Kind == pb.Field_JSON:
		if !json.Valid(f.Value) || !utf8.Valid(f.Value) {
			return fmt.Errorf("field %q is not JSON text in UTF-8", f.Name)
		}
		if len(f.Value) > 2*maxDepth && depth(f.Value) > maxDepth {
			return fmt.Errorf("field %q nests more than %d deep", f.Name, maxDepth)
		}
	case f.Kind == pb.Field_BYTES && (op == pb.Edit_PUT || op == pb.Edit_PATCH):
	case f.Kind == pb.Field_ABSENT && op == pb.Edit_PATCH:
	default:
		return fmt.Errorf("field %q cannot be %s in this operation (%s)", f.Name, f.Kind, op)
	}
	return nil
}

// IsPlainString recognises the commonest value, ASCII text without escapes, several times faster than a JSON parser.
func IsPlainString(value []byte) bool {
	if len(value) < 2 || value[0] != '"' || value[len(value)-1] != '"' {
		return false
	}
	for _, c := range value[1 : len(value)-1] {
		if c-' ' >= utf8.RuneSelf-' ' || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}

// depth returns how deeply valid JSON text nests.
func depth(text []byte) (deepest int) {
	if text[0] == '"' {
		return 0
	}
	for i, now, quoted := 0, 0, false; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case !quoted && (c == '[' || c == '{'):
			now++
			deepest = max(deepest, now)
		case !quoted && (c == ']' || c == '}'):
			now--
		}
	}
	return deepest
}
