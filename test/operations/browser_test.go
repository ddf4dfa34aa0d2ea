package operations

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// browserPage is a tab of a headless Chromium.
type browserPage struct {
	t   *testing.T
	ctx context.Context
}

// openPage starts Chromium until the test ends, and loads url.
func openPage(t *testing.T, url string) *browserPage {
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath("chromium"), chromedp.WindowSize(1360, 900)}
	for _, argument := range harness.ListChromiumArguments(t.TempDir()) {
		if name, value, hasValue := strings.Cut(strings.TrimPrefix(argument, "--"), "="); hasValue {
			options = append(options, chromedp.Flag(name, value))
		} else {
			options = append(options, chromedp.Flag(name, true))
		}
	}
	allocatorContext, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, _ := chromedp.NewContext(allocatorContext)
	// Closing the browser waits for its processes, so that none writes to the profile during its removal.
	t.Cleanup(func() { _ = chromedp.Cancel(ctx) })
	page := &browserPage{t: t, ctx: ctx}
	page.run(chromedp.Navigate(url))
	return page
}

func (p *browserPage) run(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, actions...))
}

func evaluate[Value any](page *browserPage, expression string) Value {
	page.t.Helper()
	value, err := chromedp.Run(page.ctx, chromedp.Evaluate[Value](expression))
	require.NoError(page.t, err)
	return value
}

// readText returns the rendered text of the first element that matches selector, or an empty string.
func (p *browserPage) readText(selector string) string {
	p.t.Helper()
	return evaluate[string](p, fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector))
}

// clickElement clicks with the mouse on the first element that matches selector. chromedp.Click keeps a reference
// to the element over several calls, and fails if the page replaces the element meanwhile.
func (p *browserPage) clickElement(selector string) {
	p.t.Helper()
	center := evaluate[[2]float64](p, fmt.Sprintf(`{
		const element = document.querySelector(%q);
		element.scrollIntoView({block: "nearest"});
		const box = element.getClientRects()[0];
		[box.x + box.width / 2, box.y + box.height / 2];
	}`, selector))
	p.run(chromedp.MouseClickXY(center[0], center[1]))
}

func (p *browserPage) waitForText(selector, pattern string) {
	p.t.Helper()
	expected := regexp.MustCompile(pattern)
	harness.WaitUntil(p.t, func() error {
		if text := p.readText(selector); !expected.MatchString(text) {
			return fmt.Errorf("%s shows %q, expected a match of %s", selector, text, pattern)
		}
		return nil
	})
}

// saveScreenshot writes NAME.png to the test's artifact directory, which go test -artifacts keeps.
func (p *browserPage) saveScreenshot(name string) {
	p.t.Helper()
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o644))
}
