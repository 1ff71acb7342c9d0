package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
)

// Source is the replica that a Service copies. *replica.Replica documents the methods.
type Source interface {
	ReadAsAdmin(ctx context.Context, caller *wire.Caller) error
	WriteImage(writer io.Writer) error
	ReadLogSegment(request *pb.ReadLogSegmentRequest) *pb.ReadLogSegmentResponse
	ReadAuditSegment(afterSequence uint64) (*pb.ReadAuditSegmentResponse, error)
	GetSigner() logarchive.Signer
}

// Service implements BackupService for grpcapi.Server.RegisterService.
type Service struct {
	pb.UnimplementedBackupServiceServer
	Source Source

	// running admits one backup at a time: each pins the files of its image on the disk.
	running sync.Mutex
}

// CreateBackup streams a backup between two linearizable reads. The first makes it
// complete. The second withholds its digest until all of it is released.
func (s *Service) CreateBackup(_ *pb.CreateBackupRequest, stream grpc.ServerStreamingServer[pb.CreateBackupResponse]) error {
	ctx, caller := stream.Context(), authn.GetCaller(stream.Context())
	if err := s.Source.ReadAsAdmin(ctx, caller); err != nil {
		return err
	}
	if !s.running.TryLock() {
		return apierror.New(apierror.Overloaded, "this replica is already sending a backup")
	}
	defer s.running.Unlock()
	return writeBackup(streamWriter{stream}, s.Source.GetSigner(), false, func(writer io.Writer) error {
		if err := s.Source.WriteImage(writer); err != nil {
			return err
		}
		return s.Source.ReadAsAdmin(ctx, caller)
	})
}

// ReadLogSegment implements BackupService.
func (s *Service) ReadLogSegment(ctx context.Context, request *pb.ReadLogSegmentRequest) (*pb.ReadLogSegmentResponse, error) {
	if err := s.Source.ReadAsAdmin(ctx, authn.GetCaller(ctx)); err != nil {
		return nil, err
	}
	return s.Source.ReadLogSegment(request), nil
}

// ReadAuditSegment implements BackupService.
func (s *Service) ReadAuditSegment(ctx context.Context, request *pb.ReadAuditSegmentRequest) (*pb.ReadAuditSegmentResponse, error) {
	if err := s.Source.ReadAsAdmin(ctx, authn.GetCaller(ctx)); err != nil {
		return nil, err
	}
	return s.Source.ReadAuditSegment(request.GetAfterSequence())
}

type streamWriter struct {
	stream grpc.ServerStreamingServer[pb.CreateBackupResponse]
}

func (w streamWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, bufferSize) {
		// Send has encoded chunk when it returns.
		if err := w.stream.Send(&pb.CreateBackupResponse{Data: chunk}); err != nil {
			return writtenCount, err
		}
		writtenCount += len(chunk)
	}
	return writtenCount, nil
}

// WriteOffline writes a backup of a node whose replica is stopped. It includes the
// whole log, as a cold start would, so it can hold writes that were never acknowledged.
func WriteOffline(writer io.Writer, configPath string) error {
	settings, err := config.Load(configPath)
	if err != nil {
		return err
	}
	signer, err := loadSigner(settings)
	if err != nil {
		return err
	}
	return writeDirectory(writer, settings.DataDirectory, signer)
}

// writeDirectory reads a copy, because opening a disk changes it, and supersedes its stores if one has a file missing.
func writeDirectory(writer io.Writer, directory string, signer logarchive.Signer) error {
	copyDirectory, err := os.MkdirTemp("", "grantd-offline-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(copyDirectory)
	if err := pebblekv.CopyStores(directory, copyDirectory); err != nil {
		return err
	}
	return useDisk(copyDirectory, storage.Options{Identity: signer.Identity}, true, func(disk *storage.Disk) error {
		if lastIndex, _ := disk.LastIndex(); lastIndex == 0 {
			return fmt.Errorf("data directory %s is empty, has no history, or is corrupt", directory)
		}
		// The log tail then has only the entries that the node did not know to be committed.
		if _, err := disk.ApplyCommitted(); err != nil {
			return err
		}
		return writeBackup(writer, signer, true, func(writer io.Writer) error {
			return errors.Join(disk.WriteImage(writer), disk.WriteLogTail(writer))
		})
	})
}
