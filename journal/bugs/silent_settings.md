# Silent settings

Found by a tester of the launcher (a model).

**How it showed.** `binding=user:4,6` and `max_slots` changed the number of ranks, and `PE=2` or `core:2` bound one core. Hostfiles written as people save them showed that a stray `2.0` was taken for the host 2.0.0.0, and dialled.

**Cause.** Commas split a setting's value, the parser looked for the text " slots=", modifiers were dropped, and the resolver accepts short and octal addresses.

**Fix.** Each entry records whether it has slots, and two different counts are refused. Widths are honoured, and unknown modifiers refused. An address must have four decimal parts. Quotes and semicolons are accepted.

**Cost, and what is left.** Modifiers that were ignored, such as `nolocal`, are now errors.

**Tests.** Cases `operator/hostfile_slots`, `answers/wide_binding`; `test_hostfiles`, `test_a_mistake_gets_one_message`.
