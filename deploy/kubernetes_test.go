// Package deploy checks the manifests. It is a module of its own, which keeps Kubernetes out of the project's dependencies.
package deploy

import (
	"os"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

func TestTheManifestsFitKubernetesTypes(t *testing.T) {
	for _, name := range []string{"kubernetes.yml", "postgres-kubernetes.yml"} {
		t.Run(name, func(t *testing.T) { checkManifest(t, name) })
	}
}

func checkManifest(t *testing.T, name string) {
	scheme, kinds := runtime.NewScheme(), runtime.NewSchemeBuilder(apps.AddToScheme, core.AddToScheme, policy.AddToScheme)
	if err := kinds.AddToScheme(scheme); err != nil {
		t.Fatal(err)
	}
	manifest, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	strict := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for object := range strings.SplitSeq(string(manifest), "\n---\n") {
		if _, _, err := strict.Decode([]byte(object), nil, nil); err != nil {
			t.Error(err)
		}
		if _, _, err := strict.Decode([]byte(strings.Replace(object, "selector:", "selectors:", 1)), nil, nil); err == nil {
			t.Error("a misspelt field has passed")
		}
	}
}

func TestTheUnitMayWriteTheManualsBackups(t *testing.T) {
	unit, _ := os.ReadFile("grouplog.service")
	manual, _ := os.ReadFile("../docs/backup.md")
	_, rest, _ := strings.Cut(string(manual), "\ngrouplog backup start ")
	if folder, _, _ := strings.Cut(rest, "\n"); folder == "" || !strings.Contains(string(unit), "\nReadWritePaths=-"+folder+"\n") {
		t.Errorf("the unit keeps %q read-only", folder)
	}
}
