apiVersion: v2
name: duelcast
description: Mixes and delivers live host battles
version: 0.12.0
kubeVersion: ">=1.27.0-0"
