// Package provider has one Terraform resource for each kind of package manifest, which computes and sends every change.
package provider

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/datasource"
	"github.com/hashicorp/terraform-plugin-framework/provider"
	"github.com/hashicorp/terraform-plugin-framework/provider/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/manifest"
)

type grantdProvider struct{}

// New returns the provider.
func New() provider.Provider { return grantdProvider{} }

type settings struct {
	Directory types.String `tfsdk:"directory"`
	Endpoints []string     `tfsdk:"endpoints"`
	CAFile    types.String `tfsdk:"ca_file"`
	CertFile  types.String `tfsdk:"cert_file"`
	KeyFile   types.String `tfsdk:"key_file"`
	TokenFile types.String `tfsdk:"token_file"`
	Plaintext types.Bool   `tfsdk:"plaintext"`
}

func (grantdProvider) Metadata(_ context.Context, _ provider.MetadataRequest, response *provider.MetadataResponse) {
	response.TypeName = "grantd"
}

func (grantdProvider) Schema(_ context.Context, _ provider.SchemaRequest, response *provider.SchemaResponse) {
	newAttribute := func(description string) schema.Attribute {
		return schema.StringAttribute{Optional: true, Description: description}
	}
	response.Schema.Attributes = map[string]schema.Attribute{
		"directory": newAttribute("A cluster's directory, which has the defaults of the other settings. Default $GRANTD_DIRECTORY."),
		"endpoints": schema.ListAttribute{
			Optional: true, ElementType: types.StringType, Description: "The replicas' gRPC addresses, as host:port. Default $GRANTD_ENDPOINT.",
		},
		"ca_file":    newAttribute("The PEM file with the cluster's CA certificate. Default $GRANTD_CA_FILE."),
		"cert_file":  newAttribute("The PEM file with the caller's certificate. Default $GRANTD_CERT_FILE."),
		"key_file":   newAttribute("The PEM file with the caller's private key. Default $GRANTD_KEY_FILE."),
		"token_file": newAttribute("A file with a bearer token, in place of a certificate. Default $GRANTD_TOKEN_FILE."),
		"plaintext":  schema.BoolAttribute{Optional: true, Description: "Calls a test server on loopback, without TLS."},
	}
}

func (grantdProvider) Configure(ctx context.Context, request provider.ConfigureRequest, response *provider.ConfigureResponse) {
	if !request.Config.Raw.IsFullyKnown() {
		return // The apply configures the provider again. An unknown setting must not fall back to the environment's cluster.
	}
	var values settings
	if response.Diagnostics.Append(request.Config.Get(ctx, &values)...); response.Diagnostics.HasError() {
		return
	}
	clientConfig, err := values.resolveClientConfig()
	data := providerData{ruleNames: &ruleNameTracker{usesByKey: map[string]ruleNameUse{}}}
	if err == nil {
		data.client, err = client.New(clientConfig)
	}
	if err != nil {
		response.Diagnostics.AddError("Cannot configure the grantd provider", err.Error())
		return
	}
	response.ResourceData = data
}

func (s settings) resolveClientConfig() (client.Config, error) {
	getSetting := func(value types.String, name string) string {
		return cmp.Or(value.ValueString(), os.Getenv("GRANTD_"+name))
	}
	description := &config.Description{}
	if directory := getSetting(s.Directory, "DIRECTORY"); directory != "" {
		var err error
		if description, err = config.LoadDescription(filepath.Join(directory, config.DescriptionFileName)); err != nil {
			return client.Config{}, err
		}
	}
	result := client.Config{
		Plaintext: s.Plaintext.ValueBool(), CAFile: cmp.Or(getSetting(s.CAFile, "CA_FILE"), description.CAFile),
		CertFile: getSetting(s.CertFile, "CERT_FILE"), KeyFile: getSetting(s.KeyFile, "KEY_FILE"),
		DisableDiscovery: true, DisableRemoteStandby: true,
	}
	switch tokenFile, hasCertificate := getSetting(s.TokenFile, "TOKEN_FILE"), result.CertFile+result.KeyFile != ""; {
	case tokenFile != "" && hasCertificate:
		return result, errors.New("token_file and cert_file exclude each other")
	case tokenFile != "":
		result.GetToken = client.UseTokenFile(tokenFile)
	case !hasCertificate:
		result.CertFile, result.KeyFile = description.Admin.CertFile, description.Admin.KeyFile
	}
	if s.Endpoints == nil {
		s.Endpoints = strings.FieldsFunc(os.Getenv("GRANTD_ENDPOINT"), func(character rune) bool { return character == ',' })
	}
	for _, address := range s.Endpoints {
		result.Endpoints = append(result.Endpoints, client.Endpoint{Address: address})
	}
	if len(s.Endpoints) == 0 {
		for _, node := range description.Nodes {
			result.Endpoints = append(result.Endpoints, client.Endpoint{Address: node.GetGRPCAddress(""), Site: node.Site})
		}
	}
	if len(result.Endpoints) == 0 {
		return result, errors.New("no cluster is configured: set endpoints or directory")
	}
	return result, nil
}

func (grantdProvider) Resources(context.Context) (constructors []func() resource.Resource) {
	for _, kind := range manifest.Kinds {
		constructors = append(constructors, func() resource.Resource { return &itemResource{kind: kind} })
	}
	return constructors
}

func (grantdProvider) DataSources(context.Context) []func() datasource.DataSource { return nil }
