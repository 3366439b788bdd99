@echo off
rem Starts Syncline. Reads JAVA_HOME and JAVA_OPTS.
setlocal
for %%D in ("%~dp0..") do set "SYNCLINE_HOME=%%~fD"
set "JAVA=java"
if defined JAVA_HOME set "JAVA=%JAVA_HOME%\bin\java"

set "PROFILE=device"
if "%~1"=="serve" set "PROFILE=serve"
if "%~1"=="bench" set "PROFILE=bench"
if "%~1"=="simulate" set "PROFILE=bench"
set ONE_SHOT_OPTIONS=
if "%~1"=="sync" set ONE_SHOT_OPTIONS="@%SYNCLINE_HOME%\conf\one-shot.options"
if "%~1"=="sync" for %%A in (%*) do if "%%~A"=="--watch" set ONE_SHOT_OPTIONS=

rem Only the process that creates the cache directory fills it. The cache is optional.
if not exist "%SYNCLINE_HOME%\cache" mkdir "%SYNCLINE_HOME%\cache" 2>nul && "%JAVA%" "@%SYNCLINE_HOME%\conf\common.options" "-Dsyncline.home=%SYNCLINE_HOME%" -cp "%SYNCLINE_HOME%\lib\*" io.syncline.distribution.StartupCache <nul >"%SYNCLINE_HOME%\cache\creation.log" 2>&1
set CACHE_OPTIONS=
rem A truncated or moved file would crash the JVM. StartupCache names a marker after each path and size.
if exist "%SYNCLINE_HOME%\cache\files\jvm.options" set CACHE_OPTIONS="@%SYNCLINE_HOME%\cache\files\jvm.options"
set "MARKER_PREFIX=%SYNCLINE_HOME:\=_%"
set "MARKER_PREFIX=%SYNCLINE_HOME%\cache\%MARKER_PREFIX:~0,1%_%MARKER_PREFIX:~2%"
for /r "%SYNCLINE_HOME%\cache\files" %%F in (*) do if not exist "%MARKER_PREFIX%-%%~zF" set CACHE_OPTIONS=

rem Java's launcher replaces the characters that the ANSI code page lacks; the environment keeps them.
set SYNCLINE_ARGUMENTS= %*

rem The default initial heap could exceed the user's limit.
if defined JAVA_OPTS set JAVA_OPTS=%JAVA_OPTS:-Xmx=-Xms0 -Xmx%

"%JAVA%" "@%SYNCLINE_HOME%\conf\common.options" "@%SYNCLINE_HOME%\conf\%PROFILE%.options" %ONE_SHOT_OPTIONS% %CACHE_OPTIONS% "-Dsyncline.home=%SYNCLINE_HOME%" %JAVA_OPTS% -cp "%SYNCLINE_HOME%\lib\*" -Dsyncline.argumentVariable=SYNCLINE_ARGUMENTS io.syncline.cli.Main
exit /b %ERRORLEVEL%
