package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/replay"
)

// A receipt says that an audit export was replayed after one data loss. Only the recovery
// certificate can replay or accept the grants, so the receipt is a file beside it.
const receiptSuffix = ".replayed"

// ErrReceiptNotSaved reports a complete replay that VerifyReplay will not find.
var ErrReceiptNotSaved = errors.New("the replay is complete, but accept-grants needs --without-replay, because its receipt was not saved")

// receipt identifies a data loss.
type receipt struct {
	ClusterID string `json:"cluster_id"`
	// CertificateHash is the SHA-256 of the recovery certificate's file.
	CertificateHash string `json:"certificate_hash"`
	// HistoryID is 0 if a release before format 4 answered.
	HistoryID uint64 `json:"history_id"`
}

func newReceipt(status *pb.GetStatusResponse, certFile string) (receipt, error) {
	certificate, err := os.ReadFile(certFile)
	return receipt{status.GetClusterId(), fmt.Sprintf("%x", sha256.Sum256(certificate)), status.GetHistoryId()}, err
}

func (r receipt) isSameLoss(other receipt) bool {
	if r.HistoryID == 0 || other.HistoryID == 0 {
		r.HistoryID = other.HistoryID
	}
	return r == other
}

// RunReplay calls runReplay, and leaves a receipt beside certFile only if it succeeds.
// A replay that only asks for another export keeps the receipt of an earlier one, so their order does not matter.
func (c *Cluster) RunReplay(ctx context.Context, certFile string, runReplay func() error) error {
	status, err := c.readCurrentStatus(ctx, c.Targets)
	if err != nil {
		return err
	}
	if !status.GetGrantsSuspended() || certFile == "" {
		return runReplay()
	}
	current, err := newReceipt(status, certFile)
	if err != nil {
		return err
	}
	path := certFile + receiptSuffix
	var saved receipt
	hadReceipt := config.ReadJSON(path, &saved) == nil && saved.isSameLoss(current)
	if _, err := os.Stat(path); err == nil {
		if err := durable.RemoveFile(path); err != nil {
			return err
		}
	}
	if err := runReplay(); hadReceipt && errors.Is(err, replay.ErrOtherExportNeeded) {
		return errors.Join(err, config.WriteJSON(path, current))
	} else if err != nil {
		return err
	}
	if err := config.WriteJSON(path, current); err != nil {
		return fmt.Errorf("%w: %w", ErrReceiptNotSaved, err)
	}
	return nil
}

// VerifyReplay fails if the grants are suspended, unless RunReplay has left a receipt beside certFile since that data loss.
func (c *Cluster) VerifyReplay(ctx context.Context, certFile string) error {
	status, err := c.readCurrentStatus(ctx, c.Targets)
	if err != nil || !status.GetGrantsSuspended() {
		return err
	}
	current, err := newReceipt(status, certFile)
	if err != nil {
		return err
	}
	var saved receipt
	if err := config.ReadJSON(certFile+receiptSuffix, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !saved.isSameLoss(current) {
		return fmt.Errorf("%s records no complete replay since the data loss, so revoked grants could work again; "+
			`repeat the revocations that followed the end of the recovered state and pass --without-replay, `+
			`or run "grantd recover replay-audit" with an audit export that has them`, certFile+receiptSuffix)
	}
	return nil
}
