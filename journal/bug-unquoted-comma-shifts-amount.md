# An unquoted comma shifted the amount of a payroll or a balance

**Found by.** The client review (a model); the uniform case was known before.

**Symptom.** `KEY,3,200,2500` under `recipient,gross,amount,note` paid 200. `KEY,Rossi,Bob,1042,2500`
paid 1,042 if every row had that defect.

**Cause.** The check looked only for split text, and let rows of one form vouch for each other.

**Fix.** Each row is judged alone. The first version refused any number after the amount, and with it a
well-formed `recipient,name,amount,number` export. The header now settles that case: the number stands in
a column whose name announces one, and each field before the amount fits its column. Of 127 generated
variants of two ordinary files, the same count of 93 is read correctly before and after, and the rest are
refused.

A second review (a model) found that this version misread `1,500.00 per month`, `1250,50` before a year,
and `Rossi,Bob,410,2500` under `name,department,amount,id`, and refused six ordinary layouts. Columns that
hold long numbers, or either a name or a number, are now kinds of their own.

A limit, which the manual states: `KEY,Studio,54,2500` under that header pays 54, if the name is `Studio,54` and the writer
also omitted the last column. It is byte for byte a well-formed row, so no parser can refuse it and
accept the export.

Refusing every row of that form was built and run. It refuses `Studio,54`, and with it an ordinary export
of three rows, of whose 61 generated variants 43 give the expected result today. Two tests of accepted
layouts fail. Other rows cannot decide either: `Bob,2500,1042` and `Studio,54,2500` together are still a
correct export, for a vendor who is owed 54. A limit on the amount's digits would refuse `Li,54,1043`, and
miss `Studio,2000`.

Commit d2dd7d8 tried a fact from outside the file: it refused such rows unless `--expected-total` confirmed
them. It was reverted, because the plain export must work as it is. A parser is a function of the file's
bytes, so it cannot accept that export and refuse an identical file.

**Cost.** A number after the amount under an unknown column name needs a quoted amount, or another
delimiter.

**Test.** `no_row_with_unquoted_commas_is_misread`,
`a_number_after_the_balance_is_accepted_where_the_header_announces_it`, and
`a_well_formed_row_is_read_by_its_header_although_a_malformed_one_can_equal_it`.

## The rule as built

A row is refused, even if it fits the header, if it has a number of up to 3 digits directly after the balance, or any number after it while another column lies between account and balance. The exception is a header that announces the number, as in `account,name,balance,number` or `…,employee_id`.
