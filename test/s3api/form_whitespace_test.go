package s3api

import (
	"testing"
	"time"
)

func (c client) TestFormFieldIsTrimmedLikeAHeader(*testing.T) {
	const name = "x-amz-meta-caption"
	c.send("PUT", "header", "hello", name+": Kesä").expectStatus(200)
	form := c.presignFormForKey("form", time.Minute, []any{"starts-with", "$" + name, ""})
	c.postForm(form, map[string]string{name: " Kesä\t "}, "hello").expectStatus(204)
	c.send("HEAD", "form", "").expectHeader(name, c.send("HEAD", "header", "").header.Get(name))
}
