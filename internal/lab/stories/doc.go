// Package stories checks the tablet library against its manual, docs/client.md. It plays short stories through the public package client
// and the office's JSON interface, against a real node in virtual time, and compares all that they show with a model.
//
//	go test ./internal/lab/stories -run RandomStories -seed 1000 -seeds 500 -v     # or -only 7,42. -with and -without choose Ingredients
//	go test ./internal/lab/stories -run Scripts -script mine.story -v
//
// A story that fails is shrunk, and printed as a script that can be saved in testdata. A seed fixes the story, but not the scheduling.
// The stores are in TMPDIR, and the test is several times faster if that is in memory.
//
// # The model
//
// The model shares no code with the library or the server. Neither an app nor the office can see everything, such as whether a call
// whose reply was lost has been decided. So the model keeps every world that the manual allows, and after each step drops those that
// disagree with the tablet's records, states, unsaved calls and problems, or with the server's records. A story fails when no world is left.
// At its end every user syncs every copy of the store, and the office's conflicts and refused calls are compared too.
//
// # Scripts
//
// There are the regions A, B and C, the ids x, y and z, the places p, q and r, and the users ana and ben. A story begins with x and y in A,
// each as @p a=0 b=0 n=10 log=0, on ana's tablet, which needs every region and has synced. The fields a and b are texts, n is a number
// and log a list. For s the server wins. A text that begins with "large" is padded to 140 kB.
// A rule refuses a record with the field bad, and the move of one with pin.
//
//	patch x a=1 -b @q           sets a field, removes one and changes the place. x is wherever it is shown, and B/x is in B
//	add x n=5; append y log=v   one Apply. An edit of a record that is not shown is left out, unless it names its region
//	put x a=1 -b                a put of the record as it is shown, with these changes
//	create x a=1                a put of just these fields, where x was last shown
//	delete x                    also "move x B". Any edit may end in if:a (as it is shown), if:new or overwriting
//	open x get                  opens a form, by one of: get, list, select, query, search. It stays open until it is saved or the user changes
//	put x a=1 form              any edit, made from that form. Other edits are made from a Get just before
//	patch x a=1 unnamed         any edit, which does not name the record that it was made from
//	quiet                       nothing else reads the story's store, but for the step "list". Otherwise all is read after each step
//	office patch x a=2          any one edit, by the office
//	sync                        a whole sync, or the rest of one that is held
//	sync until reply 1          holds it after so many more of: request, upload, reply, receipt, group, table. Other steps go on meanwhile
//	cut                         ends the sync that is held. "drop" only breaks its connection
//	needs A B:p C:pq            whole regions, a place or a range
//	user ben
//	withdraw 1                  the first unsaved call. "retry 1" makes the first failed call again, and "dismiss 1" only resolves it
//	reopen                      closes and opens the store. "kill" opens it as a kill of the app would leave it
//	clone                       copies the closed store. "swap" changes to the other copy
//	split A                     gives each place a group. "merge A q" joins one to its neighbour
//	backup 1                    of the cluster, as 1 or 2. "restore 1" restores it
//	trim                        trims the cluster's log, so that tablets get snapshots
package stories
