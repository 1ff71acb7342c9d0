// Command terraform-provider-grantd is the provider for Terraform and OpenTofu. docs/terraform.md describes it.
package main

import (
	"context"
	"log"

	"github.com/hashicorp/terraform-plugin-framework/providerserver"

	"polaris.example/grantd/terraform-provider-grantd/internal/provider"
)

func main() {
	if err := providerserver.Serve(
		context.Background(),
		provider.New,
		providerserver.ServeOpts{Address: "polaris.example/polaris/grantd"},
	); err != nil {
		log.Fatal(err)
	}
}
