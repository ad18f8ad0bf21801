# V45: seven faults of the console

Found by a model, as a tester, in a browser. The tests are in `ConsoleTest`, which drives Chromium.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A stray `)` after a parenthesis that spans lines | Ace adds the closing one, and skips it only on the same line | No automatic pairs | `editorHoldsExactlyTheTypedText` |
| Shift+Enter accepts a completion | Only Enter was rebound | Both insert a line | The same |
| An ended login drops the draft silently | A 401 erased the tab's storage | The login page says so, and holds the draft in memory for the same user. Storage is still erased. | `draftOfAnEndedLoginReturnsOnlyToItsUser` |
| One slow reply empties the table list | A timeout of 4 s, and no retry | 60 s; a failure keeps the list, and is retried | `tableListRecoversFromAFailedRequest` |
| Download fails for `EXPLAIN` and `SHOW` | Only a query has a CSV form | It is not offered | `offersDownloadOnlyForAQuery` |
| A proxy's error page shows as a JSON error | Every error body was parsed as the broker's | The HTTP status is shown, and a change "may have committed" | `reportsTheStatusOfAProxyErrorPage` |
| Dark mode hides function names and a line number; a phone hides **Log out** | Ace's light colors; a header that did not wrap | The page's colors; it wraps | `textIsVisibleOnADarkPhoneScreen` |

Each test was seen failing. Cost: the editor no longer closes parentheses and quotes.
