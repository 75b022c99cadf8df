package wire

import (
	"crypto/ecdh"
	"crypto/hpke"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A device may not keep the values of a table that it has lost, but a restore needs its saved edits there. So it keeps them in
// escrow: encrypted by RFC 9180 with a key of the cluster's, and bound to their table.

func escrowKEM() hpke.KEM { return hpke.DHKEM(ecdh.X25519()) }

func escrowInfo(region, typ string) []byte {
	return record.AppendBytes(record.AppendBytes([]byte("grouplog escrow"), region), typ)
}

// EscrowKey returns the public key that goes with a cluster's secret.
func EscrowKey(secret []byte) ([]byte, error) {
	key, err := escrowKEM().DeriveKeyPair(secret)
	if err != nil {
		return nil, err
	}
	return key.PublicKey().Bytes(), nil
}

// Escrow encrypts an edit with an EscrowKey.
func Escrow(key []byte, region string, e *pb.Edit) ([]byte, error) {
	public, err := escrowKEM().NewPublicKey(key)
	if err != nil {
		return nil, err
	}
	plain, err := proto.Marshal(e)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), escrowInfo(region, e.Type), plain)
}

// RedeemUpload returns an upload's content with the edits that are in escrow in place of their holders, as far as a secret opens them.
// It decodes only the holders, and those within so much memory.
func RedeemUpload(secret []byte, upload *pb.Upload, room int) ([]byte, error) {
	list, err := DecodeUploadWithin(upload, func(bytes int) bool { return bytes <= room })
	if err != nil {
		return nil, err
	}
	key, err := escrowKEM().DeriveKeyPair(secret)
	if err != nil {
		return nil, err
	}
	content, err := proto.Marshal(&pb.EditList{Nonce: list.Nonce, Calls: list.Calls})
	for i := 0; i < len(list.Edits) && err == nil; i++ {
		holder := list.Whole(i)
		encoded, shut := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), escrowInfo(upload.Region, holder.Type), holder.Escrow)
		if shut != nil {
			holder.Escrow = nil
			encoded, err = proto.Marshal(holder)
		} else if holder.Followed != nil {
			encoded, err = withOrigin(encoded, holder)
		}
		content = protowire.AppendBytes(protowire.AppendTag(content, listEdits, protowire.BytesType), encoded)
	}
	return content, err
}

// withOrigin tells an encoded edit where its record must come from, as its holder does behind a move that has failed.
// A field's last value counts, so the positions are written even if they are zero.
func withOrigin(encoded []byte, holder *pb.Edit) ([]byte, error) {
	m := holder.ProtoReflect()
	for _, name := range []protoreflect.Name{"seen_in", "seen_at", "freed_at"} {
		field := m.Descriptor().Fields().ByName(name)
		encoded = protowire.AppendVarint(protowire.AppendTag(encoded, field.Number(), protowire.VarintType), m.Get(field).Uint())
	}
	return proto.MarshalOptions{}.MarshalAppend(encoded, &pb.Edit{Followed: holder.Followed})
}
