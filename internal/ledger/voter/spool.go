package voter

// This file lets a member read its database for a backup at the pace of its disk, and not of the client's link.
// While it reads, the database frees no page and cannot be defragmented.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/klauspost/compress/s2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

// sendThroughFile has a snapshot of some size sent to a file in a folder, and then passes it on. On a disk with little
// room it is sent directly: a backup is wanted just then, and a file that filled the disk would end the member.
func sendThroughFile(dir string, size int64, client grpc.ServerStream, send func(grpc.ServerStream) error) error {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil || int64(disk.Bavail)*int64(disk.Bsize) < 2*(size+logSegmentBytes) {
		return send(client)
	}
	file, err := os.CreateTemp(dir, "snapshot")
	if err != nil {
		return send(client)
	}
	defer file.Close()
	packer := s2.NewWriter(file, s2.WriterConcurrency(1)) // which also has checksums
	if err := cmp.Or(os.Remove(file.Name()), send(streamToFile{client, packer}), packer.Close()); err != nil {
		return fmt.Errorf("copy the database to a temporary file: %w", err)
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	for unpacker := s2.NewReader(file); ; {
		var part pb.SnapshotResponse
		if err := protodelim.UnmarshalFrom(unpacker, &part); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the temporary copy of the database: %w", err)
		}
		if err := client.SendMsg(&part); err != nil {
			return err
		}
	}
}

type streamToFile struct {
	grpc.ServerStream
	file io.Writer
}

func (s streamToFile) SendMsg(message any) error {
	_, err := protodelim.MarshalTo(s.file, message.(proto.Message))
	return cmp.Or(err, s.Context().Err())
}
