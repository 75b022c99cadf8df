# A call applied although the record that it deletes was gone

**Found by** a model testing release 0.3.0.

**How it showed.** Two writers each deleted one ticket and took its part out of stock. The stock fell twice.

**Cause.** Deletes were exempt from the `deleted` conflict, also among other edits.

**Fix.** In a call of several edits such a delete meets that conflict, and stops the call. A lone delete stays silent. So does one whose writer says that it saw no record, or whose call has just deleted it. The checker's model has the same rule.

**Cost.** A program that deletes in an atomic upload what may not exist has to send that delete by itself.

**Test.** `TestADeleteOfAGoneRecordStopsItsCall`.
