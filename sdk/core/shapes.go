package core

import "github.com/grouplog/grouplog/client"

// These are the shapes that docs/c.md describes. They belong to the interface's version, so they do not follow the Go types' tags.

var activities = map[client.Activity]string{
	client.Idle: "idle", client.Connecting: "connecting", client.Uploading: "uploading", client.Downloading: "downloading",
	client.WaitingForServer: "waiting_for_server", client.WaitingForLink: "waiting_for_link", client.WaitingForToken: "waiting_for_token",
	client.BackingOff: "backing_off", client.UpToDate: "up_to_date",
}

var fileStates = map[client.FileState]string{
	client.FileAbsent: "absent", client.FileDownloading: "downloading", client.FileCached: "cached",
	client.FileQueued: "queued", client.FileWaitsForWiFi: "waiting_for_wifi", client.FileUploading: "uploading",
}

type editJSON struct {
	Op client.Op `json:"op"`
	client.Ref
	Fields    fieldsJSON     `json:"fields,omitzero"`
	Place     *string        `json:"place,omitzero"`
	To        string         `json:"to,omitzero"`
	Require   fieldsJSON     `json:"require,omitzero"`
	IfNew     bool           `json:"ifNew,omitzero"`
	Overwrite bool           `json:"overwrite,omitzero"`
	From      client.Version `json:"from,omitzero"`
}

func (e editJSON) edit() client.Edit {
	return client.Edit{
		Op: e.Op, Ref: e.Ref, Fields: client.Fields(e.Fields), Place: e.Place, To: e.To,
		Require: client.Fields(e.Require), MustBeNew: e.IfNew, Overwrite: e.Overwrite, Version: e.From,
	}
}

func editOf(e client.Edit) editJSON {
	return editJSON{e.Op, e.Ref, fieldsJSON(e.Fields), e.Place, e.To, fieldsJSON(e.Require), e.MustBeNew, e.Overwrite, e.Version}
}

type problemJSON struct {
	ID        int64              `json:"id"`
	Kind      client.ProblemKind `json:"kind"`
	Code      string             `json:"code"`
	Message   string             `json:"message"`
	Time      int64              `json:"time"`
	Call      int64              `json:"call"`
	Author    string             `json:"author"`
	Edit      editJSON           `json:"edit"`
	Lost      fieldsJSON         `json:"lost"`
	LostPlace *string            `json:"lostPlace,omitzero"`
	MovedTo   string             `json:"movedTo,omitzero"`
}

func problemOf(p client.Problem) problemJSON {
	return problemJSON{p.ID, p.Kind, p.Code, p.Message, millis(p.Time), p.Call, p.Author, editOf(p.Edit), fieldsJSON(p.Lost), p.LostPlace, p.MovedTo}
}

type callJSON struct {
	ID     int64      `json:"id"`
	Author string     `json:"author"`
	Time   int64      `json:"time,omitzero"`
	Sent   bool       `json:"sent"`
	Edits  []editJSON `json:"edits"`
}

func callOf(c client.Call) callJSON {
	return callJSON{c.ID, c.Author, millis(c.Time), c.Sent, each(c.Edits, editOf)}
}

type progressJSON struct {
	Activity      string     `json:"activity"`
	Server        string     `json:"server,omitzero"`
	RetryAt       int64      `json:"retryAt,omitzero"`
	Error         *errorJSON `json:"error,omitzero"`
	Uploaded      int64      `json:"uploaded"`
	UploadTotal   int64      `json:"uploadTotal"`
	Downloaded    int64      `json:"downloaded"`
	DownloadTotal int64      `json:"downloadTotal"`
	Requests      int        `json:"requests"`
	Snapshots     int        `json:"snapshots"`
	Repairs       int        `json:"repairs"`
}

func progressOf(p client.Progress) progressJSON {
	return progressJSON{
		activities[p.Activity], p.Server, millis(p.RetryAt), errorOf(p.Err),
		p.Uploaded, p.UploadTotal, p.Downloaded, p.DownloadTotal, p.Requests, p.Snapshots, p.Repairs,
	}
}

type needStatusJSON struct {
	Need          client.Need `json:"need"`
	Ready         bool        `json:"ready"`
	Downloaded    int64       `json:"downloaded"`
	DownloadTotal int64       `json:"downloadTotal"`
	Error         *errorJSON  `json:"error,omitzero"`
}

type statusJSON struct {
	Progress    progressJSON     `json:"progress"`
	User        string           `json:"user"`
	Unsaved     int              `json:"unsaved"`
	Waiting     map[string]int   `json:"waiting"`
	UnsentFiles int              `json:"unsentFiles"`
	Problems    int              `json:"problems"`
	LastSync    int64            `json:"lastSync,omitzero"`
	Needs       []needStatusJSON `json:"needs"`
}

func statusOf(s client.Status) statusJSON {
	needs := each(s.Needs, func(n client.NeedStatus) needStatusJSON {
		return needStatusJSON{n.Need, n.Ready, n.Downloaded, n.DownloadTotal, errorOf(n.Err)}
	})
	return statusJSON{progressOf(s.Progress), s.User, s.Unsaved, s.Waiting, s.UnsentFiles, s.Problems, millis(s.LastSync), needs}
}

type fileStatusJSON struct {
	Hash        string     `json:"hash"`
	State       string     `json:"state"`
	Size        int64      `json:"size"`
	Transferred int64      `json:"transferred"`
	Error       *errorJSON `json:"error,omitzero"`
}

func fileStatusOf(s client.FileStatus) fileStatusJSON {
	return fileStatusJSON{s.Hash, fileStates[s.State], s.Size, s.Transferred, errorOf(s.Err)}
}

type prefetchJSON struct {
	Need     client.Need `json:"need"`
	MaxBytes int64       `json:"maxBytes,omitzero"`
}

type tableJSON struct {
	Region string `json:"region"`
	Type   string `json:"type"`
}
