package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
)

func TestAUserOpensOnlyTheFilesOfWhatHeIsShown(t *testing.T) {
	t.Parallel()
	site := siteWithPayroll(t)
	ana, ben := configFor(site, "ana"), offline(configFor(site, "ben", "north/order"))
	files := map[string]client.File{}
	add := func(a *app, name string, refs ...client.Ref) {
		file, err := a.AddFile(name, strings.NewReader(name))
		must(t, err)
		files[name] = file
		for _, ref := range refs {
			a.apply(client.Patch(ref, client.Fields{name: file}))
		}
	}
	office := payrollApp(t, configFor(site, "office"))
	add(office, "fetched slip", wage)
	add(office, "fetched logo", wage, seventeen)
	office.sync()
	a := payrollApp(t, ana)
	for _, file := range files {
		content, err := a.Fetch(t.Context(), wage, file)
		must(t, err)
		must(t, content.Close())
	}
	add(a, "sent slip", wage)
	add(a.sync(), "slip", wage)
	add(a, "photo", seventeen)
	add(a, "draft")
	add(a, "form", wage)
	a = a.as(ben)
	if _, err := a.Fetch(t.Context(), wage, files["slip"]); client.Code(err) != "forbidden" {
		t.Errorf("as his first call, a fetch gives %v", err)
	}
	add(a, "form")
	add(a, "his draft")
	want := func(unsent int, hidden ...string) {
		t.Helper()
		listed, err := a.UnsentFiles()
		if err != nil || len(listed) != unsent || a.status().UnsentFiles != 5 {
			t.Errorf("%d unsent files are listed, not %d, and %d are counted (%v)", len(listed), unsent, a.status().UnsentFiles, err)
		}
		for name, file := range files {
			opened, openErr := a.OpenFile(file)
			fetched, fetchErr := a.Fetch(t.Context(), seventeen, file)
			if !slices.Contains(hidden, name) {
				must(t, errors.Join(openErr, fetchErr))
				must(t, errors.Join(opened.Close(), fetched.Close()))
			} else if !errors.Is(openErr, client.ErrFileNotHeld) || client.Code(fetchErr) != "forbidden" {
				t.Errorf("to open the %s gave %v, and to fetch it %v", name, openErr, fetchErr)
			}
		}
	}
	want(3, "fetched slip", "sent slip", "slip", "draft")
	a = a.as(ana)
	want(4, "his draft")
}
