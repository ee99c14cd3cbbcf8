# An answer about one person removed another

**Found by** a model testing the console.

**How it showed.** She saved a new tenant over Ana while the agent was slow, closed the form and opened Ben's. The console asked about Ana, and "Someone new" removed Ben.

**Cause.** There is one form, and a press read it again after each request.

**Fix.** The form opens for another person only when its presses have been dealt with. If one fails after she has closed it, it opens again with the reason.

**Its tester** found that a second question replaced an open one, whose press then never ended. Questions now take turns.

**Test.** The scene "an answer about one person is not applied to another whose form she opened meanwhile".
