package main

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"path/filepath"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

func (o *officeTool) attachCommand() *cobra.Command {
	return o.command("attach REGION TYPE ID FIELD FILE", "Upload a file, and set a record's field to it", cobra.ExactArgs(5), func(args []string) error {
		content, err := openAttachment(args[4])
		if err != nil {
			return err
		}
		defer func() { _ = content.Close() }()
		file, err := transfer.Describe(content)
		if err == nil {
			err = o.client.Files().Upload(o.cmd.Context(), file, content, nil)
		}
		if err != nil {
			return err
		}
		reference := client.File{Hash: file.Hash, Size: file.Size, Name: filepath.Base(args[4]), MediaType: mime.TypeByExtension(filepath.Ext(args[4]))}
		fields, err := json.Marshal(map[string]client.File{args[3]: reference})
		if err != nil {
			return err
		}
		return o.write(office.Call{Method: http.MethodPatch, Path: recordPath(args), Body: office.Change{Content: office.Content{Fields: fields}}})
	})
}

func (o *officeTool) fetchCommand() *cobra.Command {
	var choice *fileChoice
	oneOrFour := func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 && record.IsFileHash(args[0]) {
			return nil
		}
		return cobra.ExactArgs(4)(cmd, args)
	}
	cmd := o.command("fetch {REGION TYPE ID FIELD | HASH}", "Save the file that a record's field names, or one that any record names", oneOrFour, func(args []string) error {
		if len(args) == 1 {
			return o.download(choice, transfer.Source{Hash: args[0]}, 0)
		}
		var r struct {
			Fields map[string]jsontext.Value `json:"fields"`
		}
		if err := o.do(office.Call{Path: recordPath(args)}, &r); err != nil {
			return err
		}
		file, err := choice.pick(args[3], json.RawMessage(r.Fields[args[3]]))
		if err != nil {
			return err
		}
		return o.download(choice, transfer.Source{Table: record.Table{Region: args[0], Type: args[1]}, ID: args[2], Hash: file.Hash}, file.Size)
	})
	choice = fileChoiceFlags(cmd)
	return cmd
}

// download takes a size of 0 for one that is not known.
func (o *officeTool) download(choice *fileChoice, source transfer.Source, size int64) error {
	return choice.save(o.cmd, func(w io.Writer) error {
		sum := sha256.New()
		err := o.client.Files().Download(o.cmd.Context(), source, 0, io.MultiWriter(w, sum), nil)
		if err != nil || hex.EncodeToString(sum.Sum(nil)) == source.Hash {
			return err
		}
		source.Recheck = true
		return errors.Join(errors.New("the node's copy was damaged, and the cluster has been told to replace it: run the command again"),
			o.client.Files().Download(o.cmd.Context(), source, max(size-1, 0), io.Discard, nil))
	})
}
