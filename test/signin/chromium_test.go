//go:build integration

package signin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
	"polaris.example/grantd/test/oidcprovider"
)

// browser is one Chromium with a profile of its own.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser trusts the server keys of cluster. A script error or a violation of the content security policy fails the test.
func startBrowser(t *testing.T, cluster *devcluster.Cluster) *browser {
	executable, err := exec.LookPath(cmp.Or(os.Getenv("GRANTD_TEST_CHROMIUM"), "chromium"))
	harness.RequireNoError(t, err)
	var keyHashes []string
	for _, node := range cluster.Nodes {
		settings, err := config.Load(deployment.Deployment(cluster.Directory).GetConfigPath(node.Name))
		harness.RequireNoError(t, err)
		certificate, err := tls.LoadX509KeyPair(settings.ServerCertFile, settings.ServerKeyFile)
		harness.RequireNoError(t, err)
		hash := sha256.Sum256(certificate.Leaf.RawSubjectPublicKeyInfo)
		keyHashes = append(keyHashes, base64.StdEncoding.EncodeToString(hash[:]))
	}
	// A killed Chromium leaves its socket in TMPDIR. The path of t.TempDir is too long for a socket.
	socketDirectory, err := os.MkdirTemp("", "chromium-")
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(socketDirectory) })
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(
		chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(
			executable,
		),
		chromedp.Env("TMPDIR="+socketDirectory),
		chromedp.DisableGPU,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("hide-scrollbars", true),
		// Back then fetches the page again, as it does once a page has left the cache.
		chromedp.Flag("disable-back-forward-cache", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("ignore-certificate-errors-spki-list", strings.Join(keyHashes, ",")),
	)...)
	t.Cleanup(stopAllocator)
	ctx, stopBrowser := chromedp.NewContext(allocator, chromedp.WithListener(func(event any) {
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			t.Errorf("script error: %v", event.ExceptionDetails)
		case *log.EventEntryAdded:
			if strings.Contains(event.Entry.Text, "Content Security Policy") {
				t.Error(event.Entry.Text)
			}
		}
	}))
	t.Cleanup(stopBrowser)
	harness.RequireNoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 760, chromedp.EmulateScale(1.5))))
	return &browser{t: t, ctx: ctx}
}

func runAction[T any](b *browser, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(b.ctx, harness.Timeout)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func evaluateScript[T any](b *browser, script string) T {
	b.t.Helper()
	result, err := runAction(b, chromedp.Evaluate[T](script))
	harness.RequireNoError(b.t, err)
	return result
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if _, err := runAction(b, chromedp.Steps(steps...)); err != nil {
		b.t.Fatalf("%v; the page says:\n%s", err, b.getText("body"))
	}
}

func (b *browser) openURL(url string) {
	b.t.Helper()
	b.runSteps(chromedp.Navigate(url))
}

// skipActivationDelay makes the buttons of a new page accept input at once.
func (b *browser) skipActivationDelay() {
	b.t.Helper()
	evaluateScript[bool](b, "document.getAnimations().forEach((animation) => animation.finish()), true")
}

// clickAndLoad clicks an element and waits for the page that follows.
func (b *browser) clickAndLoad(selector string) {
	b.t.Helper()
	b.skipActivationDelay()
	ctx, cancel := context.WithTimeout(b.ctx, harness.Timeout)
	defer cancel()
	if _, err := chromedp.RunResponse(ctx, chromedp.Click(chromedp.CSS(selector))); err != nil {
		b.t.Fatalf("click %s: %v; the page says:\n%s", selector, err, b.getText("body"))
	}
}

// typeText replaces the value of the input with the given name.
func (b *browser) typeText(name, text string) {
	b.t.Helper()
	selector := fmt.Sprintf("input[name=%s]:not([type=hidden])", name)
	b.runSteps(chromedp.WaitVisible(chromedp.CSS(selector)))
	evaluateScript[string](b, fmt.Sprintf(`document.querySelector(%q).value = ""`, selector))
	b.runSteps(chromedp.SendKeys(chromedp.CSS(selector), text))
}

// getText returns the empty string if no element matches, or while a page loads.
func (b *browser) getText(selector string) string {
	text, _ := runAction(b, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector)))
	return text
}

// fetchText requests url with the browser's cookies, and stays on the present page.
func (b *browser) fetchText(url string) string {
	b.t.Helper()
	return evaluateScript[string](b, fmt.Sprintf(`{
		const request = new XMLHttpRequest();
		request.open("GET", %q, false);
		request.send();
		request.responseText
	}`, url))
}

func (b *browser) waitForText(selector string, fragments ...string) {
	b.t.Helper()
	for _, fragment := range fragments {
		harness.WaitUntil(b.t, func() error {
			if !strings.Contains(b.getText(selector), fragment) {
				return fmt.Errorf("expected %q in %s; the page says:\n%s", fragment, selector, b.getText("body"))
			}
			return nil
		})
	}
}

// enterPassword submits the provider's login page.
func (b *browser) enterPassword(user string) {
	b.t.Helper()
	b.typeText("username", user)
	b.typeText("password", oidcprovider.Password)
	b.clickAndLoad("button[type=submit]")
}

// saveScreenshot writes NAME.png if GRANTD_TEST_SCREENSHOT_DIRECTORY is set.
func (b *browser) saveScreenshot(name string) {
	if directory := os.Getenv("GRANTD_TEST_SCREENSHOT_DIRECTORY"); directory != "" {
		b.skipActivationDelay()
		image, err := runAction(b, chromedp.CaptureScreenshot())
		harness.RequireNoError(b.t, err)
		harness.RequireNoError(b.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o644))
	}
}
