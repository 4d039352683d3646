# Python refused records with a capital O in a field's name

**Found by** a tester (a model), with fields such as `O2` and `NO3`.

**Cause and fix.** The test for Python objects searched the whole format string, which has the fields' names. It now leaves those out.

**Test.** `clients/python_field_names`.
