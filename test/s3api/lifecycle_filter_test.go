package s3api

import "testing"

func (c client) TestLifecycleFilterIsReturnedUnderAnd(_ *testing.T) {
	c.send("PUT", "?lifecycle", `<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>tmp/</Prefix>
		<ObjectSizeGreaterThan>5</ObjectSizeGreaterThan></Filter><Expiration><Days>1</Days></Expiration></Rule>
		</LifecycleConfiguration>`).expectStatus(200)
	c.send("GET", "?lifecycle", "").expectTexts("Rule/Filter/And/Prefix", "tmp/").expectTexts("Rule/Filter/Prefix")
}
