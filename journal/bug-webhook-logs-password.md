# `webhook.ts` logged its receiver's password, and never delivered

**Found by** a tester (a model), with a receiver's URL that had credentials, as node URLs may.

**Cause.** `fetch` refuses such a URL with an error that quotes it, and the retry loop printed that error.

**Fix.** The example sends the credentials as an `Authorization` header, by the function that the client uses for nodes. A URL that is not HTTP is a usage error.

**Cost.** None.

**Test.** `a webhook URL's credentials are sent, and never logged`.
