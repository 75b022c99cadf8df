package sqltext

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Kind is the sort of a Part.
type Kind int

// The kinds.
const (
	Symbol    Kind = iota
	Word           // a keyword or a bare name
	Name           // one that is quoted, or has a Source
	Field          // field(fields, 'Text')
	String         // a literal
	Number         // a literal
	Parameter      // its Text is its name, if it has one
	Group          // in parentheses
)

// Part is a token, or several that belong together.
type Part struct {
	Kind       Kind
	Text       string // without quotes; of a word or a name, in lower case
	Source     string // what stands before the dot of a Name, or of a Field's column
	Position   int    // of a Parameter, from 1
	Inside     Phrase // of a Group
	Start, End int    // in the SQL
}

// Phrase is consecutive parts.
type Phrase []Part

// Is reports whether the part is one of these symbols or keywords.
func (p Part) Is(texts ...string) bool { return p.Kind <= Word && slices.Contains(texts, p.Text) }

// Names reports whether the part is one of these names.
func (p Part) Names(names ...string) bool { return p.isName() && slices.Contains(names, p.Text) }

func (p Part) isName() bool { return p.Kind == Word || p.Kind == Name }

type scanner struct {
	sql        string
	at         int
	parameters int
	named      map[string]int
}

// phrase reads up to a closing parenthesis, or the end.
func (s *scanner) phrase() (parts Phrase) {
	for {
		p, more := s.token()
		if !more || p.Is(")") {
			return parts
		}
		if p.Is("(") {
			p = Part{Kind: Group, Start: p.Start, Inside: s.phrase()}
		}
		p.End = s.at
		switch n, in := len(parts), p.Inside; {
		case p.isName() && n > 1 && parts[n-1].Is("."):
			p.Kind, p.Source, p.Start, parts = Name, parts[n-2].Text, parts[n-2].Start, parts[:n-2]
		case len(in) == 3 && n > 0 && parts[n-1].Is("field") && in[0].Names("fields") && in[1].Is(",") && in[2].Kind == String:
			p, parts = Part{Kind: Field, Text: in[2].Text, Source: in[0].Source, Start: parts[n-1].Start, End: p.End}, parts[:n-1]
		}
		parts = append(parts, p)
	}
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func inName(c byte) bool {
	return isDigit(c) || 'a' <= c|0x20 && c|0x20 <= 'z' || c == '_' || c == '$' || c >= utf8.RuneSelf
}

func among(set string) func(byte) bool {
	return func(c byte) bool { return strings.IndexByte(set, c) >= 0 }
}

func (s *scanner) while(fits func(byte) bool) string {
	start := s.at
	for s.at < len(s.sql) && fits(s.sql[s.at]) {
		s.at++
	}
	return s.sql[start:s.at]
}

func (s *scanner) skip(prefix string) bool {
	found := strings.HasPrefix(s.sql[s.at:], prefix)
	if found {
		s.at += len(prefix)
	}
	return found
}

func (s *scanner) until(end string) string {
	text, rest, _ := strings.Cut(s.sql[s.at:], end)
	s.at = len(s.sql) - len(rest)
	return text
}

func (s *scanner) quoted(quote string) string {
	pieces := []string{s.until(quote)}
	for s.skip(quote) {
		pieces = append(pieces, s.until(quote))
	}
	return strings.Join(pieces, quote)
}

func (s *scanner) skipSpace() {
	for {
		s.while(among(" \t\r\n\f"))
		switch {
		case s.skip("--"):
			s.until("\n")
		case s.skip("/*"):
			s.until("*/")
		default:
			return
		}
	}
}

func (s *scanner) token() (p Part, more bool) {
	s.skipSpace()
	if s.at == len(s.sql) {
		return p, false
	}
	c := s.sql[s.at]
	p = Part{Start: s.at, Text: s.sql[s.at : s.at+1]}
	s.at++
	switch {
	case c == '\'':
		p.Kind, p.Text = String, s.quoted("'")
	case c == '"' || c == '`':
		p.Kind, p.Text = Name, strings.ToLower(s.quoted(p.Text))
	case c == '[':
		p.Kind, p.Text = Name, strings.ToLower(s.until("]"))
	case among("?:@$")(c):
		p = s.parameter(p)
	case isDigit(c):
		p.Kind, p.Text = Number, p.Text+s.while(func(c byte) bool { return inName(c) || c == '.' })
	case inName(c):
		s.at--
		p.Kind, p.Text = Word, strings.ToLower(s.while(inName))
	case among("<>=!|")(c):
		p.Text += s.while(among("<>=|"))
	}
	return p, true
}

// parameter numbers it as SQLite does.
func (s *scanner) parameter(sign Part) Part {
	p := Part{Kind: Parameter, Start: sign.Start}
	if sign.Is("?") {
		p.Position, _ = strconv.Atoi(s.while(isDigit)) // 0 without digits
	} else {
		p.Text = s.while(inName)
		p.Position = s.named[sign.Text+p.Text]
	}
	if p.Position == 0 {
		p.Position = s.parameters + 1
	}
	s.parameters, s.named[sign.Text+p.Text] = max(s.parameters, p.Position), p.Position
	return p
}
