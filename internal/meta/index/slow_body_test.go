package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// slowPut is an overtakenPut whose body is still arriving, 3 s after its header.
type slowPut struct {
	*overtakenPut
	client   *matrixCase
	signing  metaclient.Signing
	headerAt time.Time
}

func beginSlowPut(t *testing.T, versioning model.Versioning) *slowPut {
	p := &slowPut{overtakenPut: beginOvertakenPut(t, versioning)}
	store := &matrixStore{fixture: p.fixture}
	store.core = metaclient.NewCore(metaclient.CoreConfig{Environment: store, Session: 1})
	store.core.ObserveState(store.GetState())
	p.client = &matrixCase{matrixStore: store, signer: 1, bucketName: "photos"}
	p.command.IsBackdated, p.signing, p.headerAt = false, p.client.signCall(), p.now
	p.command.PutObject.Object.MD5 = [16]byte{1}
	store.passTime(3 * time.Second)
	return p
}

func (p *slowPut) sendChange(command indexcmd.Command) {
	p.client.sendPromptly(command, p.client.signCall())
}

func (p *slowPut) finishBody() *model.Error {
	p.client.passTime(time.Second)
	return p.client.finishRequest(p.command, p.signing, p.headerAt)
}

// isCurrent reports whether the slow PUT has written the key's current version.
func (p *slowPut) isCurrent() bool {
	overwrite := p.buildPut(p.bucket, "video")
	overwrite.PutObject.Condition.IfMatch = p.command.PutObject.Object.FormatETag()
	return p.commitKnowing(p.GetState().Index, overwrite).Error == nil
}

func TestSlowPutPrecedesALaterChangeOfItsClient(t *testing.T) {
	t.Parallel()
	for name, intervene := range map[string]func(*slowPut){
		"put":    func(p *slowPut) { p.sendChange(p.buildPut(p.bucket, "video")) },
		"delete": func(p *slowPut) { p.sendChange(buildDelete(p.bucket, "video", model.LatestVersion)) },
		"put after that of another client": func(p *slowPut) {
			p.putVersion(indexcmd.Condition{})
			p.sendChange(p.buildPut(p.bucket, "video"))
		},
	} {
		for _, versioning := range []model.Versioning{model.VersioningOff, model.VersioningEnabled} {
			t.Run(fmt.Sprintf("%s, versioning %v", name, versioning), func(t *testing.T) {
				p := beginSlowPut(t, versioning)
				intervene(p)
				require.Nil(t, p.finishBody())
				require.False(t, p.isCurrent())
			})
		}
	}
}

func TestSlowPutIsRefusedIfItsUploadBeganAfterItsClientsDelete(t *testing.T) {
	t.Parallel()
	for _, versioning := range []model.Versioning{model.VersioningOff, model.VersioningEnabled} {
		p := beginSlowPut(t, versioning)
		p.sendChange(buildDelete(p.bucket, "video", model.LatestVersion))
		p.beginUpload()
		p.command.IsBackdated = false
		require.Equal(t, indexcmd.ErrSuperseded, p.finishBody())
	}
}

func TestSlowPutDoesNotReviveAKeyWhoseVersionItsClientRemoved(t *testing.T) {
	t.Parallel()
	p := beginSlowPut(t, model.VersioningEnabled)
	p.sendChange(buildDelete(p.bucket, "video", p.oldVersion))
	require.Equal(t, indexcmd.ErrSuperseded, p.finishBody())

	p = beginSlowPut(t, model.VersioningOff)
	p.sendChange(buildDelete(p.bucket, "video", model.NullVersion))
	require.Equal(t, indexcmd.ErrSuperseded, p.finishBody())
}
