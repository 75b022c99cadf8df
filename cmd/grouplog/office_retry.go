package main

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/server/office"
)

func (o *officeTool) retryRequestCommand() *cobra.Command {
	var force bool
	cmd := o.command("retry-request REGION ID", "Run a request again that PostgreSQL has refused", cobra.ExactArgs(2), func(args []string) error {
		call := office.Call{Method: http.MethodPost, Path: []string{"requests", args[0], args[1], "retry"}}
		if force {
			call.Query = map[string]string{"force": "1"}
		}
		var retry office.Retry
		if err := o.do(call, &retry); err != nil {
			return err
		}
		if err := o.show(retry, retry.State, retry.ID); err != nil {
			return err
		}
		switch retry.State {
		case office.RetryRefused:
			return fmt.Errorf("PostgreSQL has refused the request again: %s (%s)", oneLine(retry.Message), oneLine(retry.Code))
		case office.RetryWaiting:
			return errors.New("the request is saved, and PostgreSQL has yet to answer: its verdict will be in the table grouplog.request")
		}
		return nil
	})
	cmd.Long = cmd.Short + ".\nThe table grouplog.request has each one's region and id. It counts once, even if its tablet makes it again too."
	cmd.Flags().BoolVar(&force, "force", false, "even if it was refused as outcome_unknown or forbidden")
	return cmd
}
