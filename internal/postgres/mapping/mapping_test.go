package mapping

import (
	"slices"
	"strings"
	"testing"
)

const sound = "[[publish]]\ntable = 't'\ntype = 'a'\nregion = 'r'\ncolumns = ['v']\n"

func TestAFileFromWindowsReadsLikeAnyOther(t *testing.T) {
	c, err := Parse([]byte("\ufeff" + strings.ReplaceAll(sound+"related = [{ table = 'u', type = 'b', on = { t = 'id' }, columns = ['w'] }]\n"+sound, "\n", "\r\n")))
	if err != nil || !slices.Equal(c.Published(), []string{"a", "b"}) {
		t.Fatal(c, err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	without := func(line string) string { return strings.Replace(sound, line, "", 1) }
	for text, want := range map[string]string{
		"":                       "no [[publish]]",
		"\xff\xfe[\x00":          "not UTF-8",
		sound + "colums = ['x']": "line 6: there is no setting publish.colums",
		sound + "[requests]":     "needs the name of the function",
		sound + "[requests]\nfunction = 'f'\nconnections = 0": "from 1 to 256",
		sound + "where = status":                              "line 6",
		"database = 'password=secret\n":                       "line 1",
		without("table = 't'"):                                "needs a table",
		without("type = 'a'"):                                 "needs a type",
		without("region = 'r'"):                               "needs a region",
		without("columns = ['v']"):                            "list the columns",
		sound + "fields = { v = '1' }":                        "given twice",
		sound + "fields = { _grouplog_requests = '1' }":       "the connector's own",
		without("type = 'a'") + "type = '_a'":                 "the connector's own",
		sound + "related = [{ table = 'u' }]":                 "the columns that join them",
		sound + "related = [{ region = 'x' }]":                "there is no setting",
		sound + "['-']\nfunction = 'f'":                       "there is no setting",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives %v, and should give %q", text, err, want)
		}
	}
}
