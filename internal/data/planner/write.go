package planner

import (
	"bufio"
	"slices"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Size returns the bytes of snapshots and of log that the plan sends.
func (p *Plan) Size() (snapshots, log uint64) {
	for _, u := range p.units {
		for _, part := range u.parts {
			snapshots, log = snapshots+part.size()-part.log.size, log+part.log.size
		}
	}
	return snapshots, log
}

// newModels returns those that the parts need and the device lacks. A reply of heads brings the newest, which any later log will need.
func (p *Plan) newModels() (models []*pb.Model) {
	if !p.options.Encoding.GetModel() {
		return nil
	}
	bring := func(m *pb.Model) {
		if m != nil && !slices.Contains(p.request.Models, m.Id) && !slices.ContainsFunc(models, func(brought *pb.Model) bool { return brought.Id == m.Id }) {
			models = append(models, m)
		}
	}
	if p.options.HeadsOnly {
		bring(p.table.StoredModel(p.table.NewestModel()))
	}
	for _, u := range p.units {
		for _, part := range u.parts {
			if part.snapshot != nil {
				bring(part.snapshot.Model())
			}
			for _, id := range part.models {
				bring(p.table.StoredModel(id))
			}
		}
	}
	return models
}

// digest lets the device check the groups that get no part: after a fork, its copy may have their versions and other records.
func (p *Plan) digest() *uint32 {
	var sum uint64
	unsent := false
	for _, g := range p.live {
		sum, unsent = sum+g.Digest, unsent || p.held[g.ID] != nil && p.held[g.ID].Version == uint64(g.Version)
	}
	if !unsent {
		return nil
	}
	return new(uint32(sum))
}

// tableStart has the fields that do not depend on which groups the device needs.
func (p *Plan) tableStart() *pb.TableStart {
	return &pb.TableStart{
		Position: uint64(p.position), Models: p.newModels(), Model: p.table.NewestModel(), Reached: p.reached, Repeats: p.repeats,
		FollowsRecords: asksToStay(p.request) && !p.apart && !p.unfinished, Successors: p.successors,
	}
}

// Write sends the table, as this number in the device's request. After an error the reply is cut short, and must end.
func (p *Plan) Write(w *bufio.Writer, number uint32) error {
	snapshots, log := p.Size()
	start := p.tableStart()
	start.Table, start.EstimatedBytes, start.Digest = number, snapshots+log, p.digest()
	start.Goals, start.AllGoals = p.listGoals(snapshots + log)
	if err := wire.WriteFrame(w, wire.TableStart, start); err != nil {
		return err
	}
	var frame pb.Part
	for _, u := range p.units {
		whole := true
		for _, part := range u.parts {
			if part.awaits != nil {
				whole = false
				continue
			}
			part.describe(&frame)
			frame.Waits = u.commit != nil
			if p.held[part.group.ID] == nil {
				frame.Range = part.group.Range.Proto()
			}
			if err := p.writePart(w, part, &frame); err != nil {
				return err
			}
		}
		if u.commit != nil && whole {
			if err := wire.WriteFrame(w, wire.Commit, u.commit); err != nil {
				return err
			}
		}
	}
	p.shard.Metrics().ServedBytes.Add(float64(snapshots + log))
	end := &pb.TableEnd{Table: number, Summarize: p.awaited()}
	if p.unfinished || len(end.Summarize) > 0 {
		end.Error = wire.Refuse(wire.CodeUnavailable, "%s has changed while it was sent: ask again for the rest", p.table.Name).Proto()
	}
	return wire.WriteFrame(w, wire.TableEnd, end)
}

// describe sets a frame for a device that holds the group, and commits the part by itself.
func (p *part) describe(frame *pb.Part) {
	*frame = pb.Part{
		Group: uint64(p.group.ID), Version: uint64(p.version), Digest: p.digest, Position: uint64(p.position), Snapshot: p.run,
		LogFrom: uint64(p.logFrom), LogSize: p.log.size, Resumes: p.resumes, KeepsPartial: p.keepsPartial,
	}
}

func (p *Plan) writePart(w *bufio.Writer, part *part, frame *pb.Part) error {
	if err := wire.WriteFrame(w, wire.Part, frame); err != nil {
		return err
	}
	send := func(bytes []byte) error {
		_, err := w.Write(bytes)
		return err
	}
	if part.snapshot != nil {
		if !part.resumes {
			p.shard.Metrics().SnapshotsSent.Inc()
		}
		if err := part.snapshot.Send(part.run.Offset, send); err != nil {
			return err
		}
	}
	if part.thinned != nil {
		if err := send(part.thinned[part.run.Offset:]); err != nil {
			return err
		}
	}
	return part.log.each(send)
}
