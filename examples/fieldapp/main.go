// Command fieldapp is a small app for a line crew, built on the public tablet library alone.
// It works offline, and keeps in step with the office whenever there is a link.
//
//	go run ./examples/fieldapp -profile ana.json -region north
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"sync"

	"github.com/grouplog/grouplog/client"
)

func main() {
	profile := flag.String("profile", "tablet.json", "connection profile `file`, from grouplog token issue --out")
	store := flag.String("store", "fieldapp.db", "the tablet's SQLite `file`")
	region := flag.String("region", "north", "the crew's region")
	flag.Parse()
	config, err := client.LoadProfile(*profile)
	if err == nil {
		err = run(context.Background(), *store, config, *region, os.Stdin, os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// run serves one shift: it reads commands until the input ends.
func run(ctx context.Context, store string, config client.Config, region string, in io.Reader, out io.Writer) (err error) {
	tablet, err := client.Open(store, config)
	if err != nil {
		return err
	}
	var background sync.WaitGroup
	defer background.Wait()
	defer func() { err = errors.Join(err, tablet.Close()) }()

	crew := &crew{tablet: tablet, region: region, out: out, shown: map[string]client.Version{}}
	// Orders come first, so that the crew can start while the notes are still arriving.
	if err := errors.Join(tablet.SetNeeds(crew.need(orderType), crew.need(noteType)), tablet.Index("status")); err != nil {
		return err
	}
	background.Go(func() {
		if err := tablet.Live(ctx); !errors.Is(err, client.ErrClosed) {
			log.Println("working offline from now on:", err)
		}
	})

	fmt.Fprintln(out, usage)
	lines := bufio.NewScanner(in)
	for lines.Scan() {
		if words := strings.Fields(lines.Text()); len(words) > 0 {
			if err := crew.do(ctx, words[0], words[1:]); err != nil {
				fmt.Fprintln(out, "error:", err)
			}
		}
	}
	return lines.Err()
}
