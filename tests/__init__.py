import os

# A member that a test has killed must stay dead until the test says otherwise.
os.environ["TESSEL_RESTART"] = "no"
