package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/server/office"
)

func exportCommand() *cobra.Command {
	var (
		options exporter.Options
		filter  office.Filter
	)
	cmd := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write records as CSV, XLSX, JSON Lines or GeoJSON",
		Long: "Write the records that the token may read to FILE, or to standard output. A name that ends in .gz is gzipped.\n" +
			"Importing the file again changes nothing. The records are first copied to the temporary folder.",
		Args: cobra.MaximumNArgs(1),
	}
	conn := connectionFlags(cmd)
	filterFlags(cmd, &filter)
	cmd.Flags().StringVar(&options.Format, "format", "", "csv, xlsx (to edit in a spreadsheet), jsonl or geojson (default: by the file's name, else jsonl)")
	cmd.Flags().StringVar(&options.Latitude, "lat", "", "in GeoJSON: the `field` that, with --lon, gives a point to a record without a geometry")
	cmd.Flags().StringVar(&options.Longitude, "lon", "", "the `field` of longitudes")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		path := cmp.Or(append(args, "-")...)
		options.Format = cmp.Or(options.Format, exporter.FormatOf(path))
		if err := options.Check(); err != nil {
			return err
		}
		access, err := officeAccess(conn)
		if err != nil {
			return err
		}
		client := office.NewClient(access)
		defer client.Close()
		copied, err := exporter.Fetch(cmd.Context(), access, exportSource{client, filter})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, copied.Close()) }()
		walk := copied.Walk(cmd.Context())
		var summary exporter.Summary
		if path == "-" {
			summary, err = exporter.Write(cmd.OutOrStdout(), walk, options)
		} else {
			summary, err = exporter.WriteFile(path, walk, options)
		}
		if err != nil {
			return err
		}
		if path != "-" {
			say(cmd, "%d records of %d tables written to %s", summary.Records, len(copied.Tables()), path)
		}
		if summary.WithoutGeometry > 0 {
			cmd.PrintErrf("%d of %d features have no geometry: their records have none, and no coordinates in the fields that --lat and --lon name\n", summary.WithoutGeometry, summary.Records)
		}
		return summary.Shortfall
	}
	return cmd
}

// exportSource is a cluster, as an export sees it.
type exportSource struct {
	*office.Client
	filter office.Filter
}

func (s exportSource) Tables(ctx context.Context) ([]record.Table, error) {
	return s.Client.Tables(ctx, s.filter)
}

func (s exportSource) Departures(ctx context.Context, cursor string, visit func(record.Table, string, string)) (string, error) {
	if s.filter.Region != "" { // no move stays within one region
		return "", nil
	}
	return s.Client.Departures(ctx, s.filter, cmp.Or(cursor, office.FromNow), visit)
}
