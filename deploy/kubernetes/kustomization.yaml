apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: cutwatch
resources:
  - settings.yaml
  - nodes.yaml
  - shippers.yaml
  - retire.yaml
images:
  - name: cutwatch
    newName: registry.example.com/cutwatch # where you pushed the image
    newTag: 0.6.0
