package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
)

// A receipt says that an audit export was replayed after one data loss. Only the recovery
// certificate can replay or accept the grants, so the receipt is a file beside it.
const receiptSuffix = ".replayed"

// ErrReceiptNotSaved reports a complete replay that VerifyReplay will not find.
var ErrReceiptNotSaved = errors.New("the replay is complete, but accept-grants needs --without-replay, because its receipt was not saved")

func formatReceipt(status *pb.GetStatusResponse) string {
	return fmt.Sprintf("%s %016x\n", status.GetClusterId(), status.GetHistoryId())
}

// RunReplay calls replay, and leaves a receipt beside certFile only if it succeeds.
func (c *Cluster) RunReplay(ctx context.Context, certFile string, replay func() error) error {
	status, err := c.readCurrentStatus(ctx, c.Targets)
	if err != nil {
		return err
	}
	if !status.GetGrantsSuspended() || certFile == "" {
		return replay()
	}
	path := certFile + receiptSuffix
	if _, err := os.Stat(path); err == nil {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	if err := replay(); err != nil {
		return err
	}
	if err := config.ReplaceFile(path, []byte(formatReceipt(status)), 0o600); err != nil {
		return fmt.Errorf("%w: %w", ErrReceiptNotSaved, err)
	}
	return nil
}

// VerifyReplay fails if the grants are suspended, unless the latest RunReplay with certFile has succeeded since that data loss.
func (c *Cluster) VerifyReplay(ctx context.Context, certFile string) error {
	status, err := c.readCurrentStatus(ctx, c.Targets)
	if err != nil || !status.GetGrantsSuspended() {
		return err
	}
	receipt, err := os.ReadFile(certFile + receiptSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if string(receipt) != formatReceipt(status) {
		return fmt.Errorf("%s records no complete replay since the data loss, so revoked grants could work again; "+
			`run "grantd recover replay-audit", or repeat the lost revocations yourself and pass --without-replay`, certFile+receiptSuffix)
	}
	return nil
}
