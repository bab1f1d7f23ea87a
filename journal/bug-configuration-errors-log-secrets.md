# A mistake in `key_command` or `upstreams` logged the token or the password

**Found by** a tester (a model), with a string in place of a list, a missing comma, and a whole command as one word.

**Cause.** The errors of `toml` quote the source line, those of `serde` the value, and a failed command's error its first word. So did the error for bytes that are not UTF-8.

**Fix.** No configuration error quotes a line: it has the line number, the column, the key and the cause. A type error in one of the four lists
that may hold secrets names no value. A command is named only up to its first space or `=`.

**Cost.** A syntax error has no excerpt of the file.

**Test.** `errors_name_the_line_but_no_value_that_may_hold_a_secret`, `errors_name_the_cause_but_neither_arguments_nor_output`.
