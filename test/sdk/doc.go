// Package sdk runs one set of scenarios against the SDKs for Python, TypeScript and Java. Each is built as a package, and installed
// outside the checkout into a small service. Its middleware protects /reports/, and POST /call makes it call any method of the SDK.
// ".ci/run check_sdks" installs the tools.
package sdk
