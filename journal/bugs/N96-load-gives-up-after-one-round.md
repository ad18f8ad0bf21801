# N96: `load` gave up after one round of logins to several brokers

Found by `LoadCommandTest.skipsBrokerThatNeverAnswers`, which failed once on a busy machine with 08001 after 21 s.

- **Cause.** Unknown in part: the login to the live broker failed too, and no node logged anything. The time fits two login
  timeouts of 10 s. `load` repeated nothing until it had connected once.
- **Change.** With several brokers, it makes a second round. Why that login failed is still open.
- **Test.** That test, unchanged. No test forces the second round.
- **Cost.** A URL with several unreachable hosts takes twice as long to fail.
