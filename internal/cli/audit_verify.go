package cli

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/backup"
	"polaris.example/grantd/internal/state/audit"
)

type auditVerifyFlags struct {
	configFiles, witnessKeys      []string
	lastHash, previousHash        []byte
	isChainOnly, requiresComplete bool
	allowsAnyEnd                  bool
}

// hashValue is a SHA-256 hash. Tables print it in hexadecimal, and JSON in base64.
type hashValue []byte

func (v *hashValue) String() string { return hex.EncodeToString(*v) }

func (*hashValue) Type() string { return "hash" }

func (v *hashValue) Set(text string) (err error) {
	decodeText := hex.DecodeString
	if text = strings.TrimSpace(text); len(text) == base64.StdEncoding.EncodedLen(sha256.Size) {
		decodeText = base64.StdEncoding.DecodeString
	}
	if *v, err = decodeText(text); err != nil {
		return errors.New("expected a SHA-256 hash in hexadecimal or base64")
	}
	return nil
}

func newAuditVerifyCommand() *cobra.Command {
	var f auditVerifyFlags
	command := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Verify an export offline: the hash chain and the witnesses' signatures",
		Long: "Verify an export offline. The files must be consecutive; \"-\" is standard input. The exit status is 1 if it is not intact.\n" +
			"FILE can also be the directory or the s3:// location of \"grantd backup follow\", which is verified up to --last-hash.\n" +
			"Only --last-hash, from \"grantd audit status\", shows that the end is not cut off and that the chain was not recomputed.",
		Example: "  grantd audit verify audit.jsonl --config a1/config.json --last-hash 9f2c...",
		Args:    cobra.MinimumNArgs(1),
		RunE:    f.verifyFiles,
	}
	flags := command.Flags()
	flags.StringArrayVar(&f.configFiles, "config", nil, "a node's configuration `file`, for the witness keys in it; repeatable")
	flags.StringArrayVar(&f.witnessKeys, "witness-key", nil, "a witness's public key as `NODE=BASE64`; repeatable")
	flags.Var((*hashValue)(&f.lastHash), "last-hash", "the `hash` that the last record must have")
	flags.BoolVar(&f.allowsAnyEnd, "any-end", false, "succeed without --last-hash, although the export may be cut off or recomputed")
	flags.BoolVar(&f.isChainOnly, "chain-only", false, "do not verify signatures")
	flags.BoolVar(&f.requiresComplete, "complete", false, "require every record from the first, or from the one after --previous-hash")
	flags.Var((*hashValue)(&f.previousHash), "previous-hash", "the `hash` of the record before the export's first")
	command.MarkFlagsOneRequired("config", "witness-key", "chain-only")
	command.MarkFlagsMutuallyExclusive("config", "chain-only")
	command.MarkFlagsMutuallyExclusive("witness-key", "chain-only")
	return command
}

func (f *auditVerifyFlags) loadWitnessKeys() (map[string][][]byte, error) {
	keys := map[string][][]byte{}
	for _, path := range f.configFiles {
		settings, err := config.Load(path)
		if err != nil {
			return nil, err
		}
		for _, node := range settings.Nodes {
			keys[node.Name] = append(keys[node.Name], node.WitnessKey)
		}
	}
	for _, text := range f.witnessKeys {
		node, encoded, _ := strings.Cut(text, "=")
		key, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("--witness-key %q: expected a node name, \"=\" and %d bytes in base64", text, ed25519.PublicKeySize)
		}
		keys[node] = append(keys[node], key)
	}
	return keys, nil
}

func (f *auditVerifyFlags) verifyFiles(command *cobra.Command, paths []string) (err error) {
	verifier := audit.Verifier{RequiresComplete: f.requiresComplete}
	if verifier.WitnessKeys, err = f.loadWitnessKeys(); err != nil {
		return err
	}
	reportViolation := func(violation error) error {
		command.PrintErrln(escapeText("not intact: " + violation.Error()))
		return exitError(exitRefused)
	}
	for _, path := range paths {
		if isArchiveLocation(path) {
			archive, err := backup.OpenAuditCopy(path)
			if err != nil {
				return err
			}
			if err := verifyArchive(&verifier, archive, f.lastHash); err != nil {
				return reportViolation(fmt.Errorf("%s: %w", path, err))
			}
			continue
		}
		input := io.NopCloser(command.InOrStdin())
		if path != "-" {
			if input, err = os.Open(path); err != nil {
				return err
			}
		}
		if err := errors.Join(verifier.VerifyExport(input), input.Close()); err != nil {
			return reportViolation(fmt.Errorf("%s: %w", path, err))
		}
	}
	report := verifier.GetReport()
	if report.RecordCount == 0 {
		return reportViolation(errors.New("there are no records"))
	}
	if (f.requiresComplete || len(f.previousHash) > 0) && !bytes.Equal(report.PreviousHash, f.previousHash) {
		return reportViolation(fmt.Errorf("the export starts with record %d after the hash %x, expected record 1 or that hash in --previous-hash",
			report.FirstSequence, report.PreviousHash))
	}
	if command.Flags().Changed("last-hash") && !bytes.Equal(report.LastHash, f.lastHash) {
		return reportViolation(fmt.Errorf("the last record, %d, has the hash %x, expected %x", report.LastSequence, report.LastHash, f.lastHash))
	}
	if !command.Flags().Changed("last-hash") && !f.allowsAnyEnd {
		return fmt.Errorf(`records %d to %d are consistent, but may be cut off or recomputed; `+
			`pass --last-hash from "grantd audit status", or --any-end`, report.FirstSequence, report.LastSequence)
	}
	t := printer{output: command.OutOrStdout()}.newTable()
	t.addField("Intact records", fmt.Sprintf("%d to %d, with %d events", report.FirstSequence, report.LastSequence, report.EventCount))
	if report.CompleteSequence != report.FirstSequence {
		t.addField("Only security records", fmt.Sprintf("before %d", report.CompleteSequence))
	}
	if report.TornLineCount > 0 {
		t.addField("Torn last lines ignored", fmt.Sprint(report.TornLineCount))
	}
	t.addField("Previous hash", hex.EncodeToString(report.PreviousHash))
	t.addField("Last hash", hex.EncodeToString(report.LastHash))
	t.addField("Verified signatures", fmt.Sprint(report.SignatureCount))
	t.addField("Records without a clock", fmt.Sprint(report.ClocklessRecordCount))
	t.addField("Recoveries with data loss", fmt.Sprint(report.DataLossCount))
	return t.flushRows()
}
