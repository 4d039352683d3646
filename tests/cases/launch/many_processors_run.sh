#!/bin/bash
# operator/many_processors accepts a clear error from a kernel with 2,048 possible processors. Here the job must run.
output=$("$(dirname "$0")/many_processors.sh" "$@" 2>&1)
echo "${output%RESULT*}"
[[ $output == *status=0 ]]; ok=$((!$?))
echo "RESULT name=many_processors_run ok=$ok ${output##* }"; [ $ok = 1 ]
