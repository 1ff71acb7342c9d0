//go:build linux

package cli

import (
	"context"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/ops/agentdoctor"
)

func diagnoseAgent(ctx context.Context, output printer, address string) error {
	return output.printDiagnosis(agentdoctor.Diagnose(sampleAgent(ctx, agent.Address(address))))
}

// sampleAgent reads the status twice, a second apart.
func sampleAgent(ctx context.Context, address agent.Address) agentdoctor.Input {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultCallTimeout)
	defer cancel()
	input := agentdoctor.Input{Address: string(address), Now: time.Now()}
	if input.Earlier, input.Err = agent.GetStatus(ctx, address); input.Err == nil {
		time.Sleep(time.Second)
		input.Status, input.Err = agent.GetStatus(ctx, address)
	}
	return input
}
